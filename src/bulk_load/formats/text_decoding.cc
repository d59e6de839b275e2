#include "bulk_load/formats/text_decoding.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <iconv.h>
#include <zlib-ng.h>
#include <zstd.h>

#include "records/character_mask.h"

namespace sidedb {
namespace {

constexpr size_t kBufferBytes = size_t{128} << 10;
constexpr int kGzipWindowBits = 16 + MAX_WBITS;

Status read_plain_file(File& file, TextSink sink) {
  std::string buffer(kBufferBytes, '\0');
  for (uint64_t offset = 0;; offset += buffer.size()) {
    SIDEDB_ASSIGN(const size_t size, file.read(offset, buffer));
    SIDEDB_TRY(sink({buffer.data(), size}));
    if (size < buffer.size()) return Ok{};
  }
}

Error make_stream_error(std::string_view format, std::string_view problem) {
  return make_error(ErrorCode::kBadCopyFileFormat, "invalid {} data: {}", format, problem);
}

Status read_gzip_file(File& file, TextSink sink) {
  zng_stream stream{};
  if (zng_inflateInit2(&stream, kGzipWindowBits) != Z_OK) return Error{ErrorCode::kOutOfMemory, "out of memory"};
  const absl::Cleanup end_stream = [&] { zng_inflateEnd(&stream); };
  std::string output(kBufferBytes, '\0');
  bool is_member_complete = false;
  SIDEDB_TRY(read_plain_file(file, [&](std::string_view input) -> Status {
    stream.next_in = reinterpret_cast<const uint8_t*>(input.data());
    stream.avail_in = input.size();
    // A member's trailer is consumed only after all its output.
    while (stream.avail_in > 0) {
      if (is_member_complete) zng_inflateReset(&stream);
      stream.next_out = reinterpret_cast<uint8_t*>(output.data());
      stream.avail_out = output.size();
      const int code = zng_inflate(&stream, Z_NO_FLUSH);
      is_member_complete = code == Z_STREAM_END;
      if (code != Z_OK && !is_member_complete) {
        return make_stream_error("gzip", stream.msg != nullptr ? stream.msg : zng_zError(code));
      }
      SIDEDB_TRY(sink({output.data(), output.size() - stream.avail_out}));
    }
    return Ok{};
  }));
  if (!is_member_complete) return make_stream_error("gzip", "the file is truncated");
  return Ok{};
}

Status read_zstd_file(File& file, TextSink sink) {
  const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(), ZSTD_freeDCtx);
  if (!context) return Error{ErrorCode::kOutOfMemory, "out of memory"};
  std::string buffer(kBufferBytes, '\0');
  bool is_frame_complete = false;
  SIDEDB_TRY(read_plain_file(file, [&](std::string_view bytes) -> Status {
    // A frame's last byte is consumed only after all its output.
    for (ZSTD_inBuffer input{bytes.data(), bytes.size()}; input.pos < input.size;) {
      ZSTD_outBuffer output{buffer.data(), buffer.size()};
      const size_t code = ZSTD_decompressStream(context.get(), &output, &input);
      if (ZSTD_isError(code) != 0) return make_stream_error("zstd", ZSTD_getErrorName(code));
      is_frame_complete = code == 0;
      SIDEDB_TRY(sink({buffer.data(), output.pos}));
    }
    return Ok{};
  }));
  if (!is_frame_complete) return make_stream_error("zstd", "the file is truncated");
  return Ok{};
}

Status decompress_file(File& file, Compression compression, TextSink sink) {
  if (compression == Compression::kGzip) return read_gzip_file(file, sink);
  return compression == Compression::kZstd ? read_zstd_file(file, sink) : read_plain_file(file, sink);
}

using Converter = std::unique_ptr<void, decltype(&iconv_close)>;

Result<Converter> open_converter(const std::string& encoding) {
  const bool is_code_page =
      encoding.size() > 3 && absl::StartsWithIgnoreCase(encoding, "WIN") && absl::ascii_isdigit(encoding[3]);
  std::string name = is_code_page ? "CP" + encoding.substr(3) : absl::AsciiStrToUpper(encoding);
  // As in PostgreSQL. iconv's own Shift JIS has a yen sign in place of the backslash, so it would break escapes.
  if (name == "SJIS" || name == "SHIFT_JIS" || name == "SHIFT-JIS") name = "CP932";
  // After a slash come the options that make iconv drop or replace characters.
  if (!absl::StrContains(name, '/')) {
    iconv_t descriptor = iconv_open("UTF-8", name.c_str());
    if (reinterpret_cast<intptr_t>(descriptor) != -1) return Converter(descriptor, iconv_close);
  }
  return make_error(ErrorCode::kInvalidParameterValue,
                    "encoding {:?} is unknown; examples are utf-8, utf-16le, latin1 and windows-1252", encoding);
}

}  // namespace

Status check_encoding_name(const std::string& encoding) {
  if (!is_utf8_encoding(encoding)) SIDEDB_TRY(open_converter(encoding));
  return Ok{};
}

bool is_utf8_encoding(std::string_view encoding) {
  return encoding.empty() || absl::EqualsIgnoreCase(encoding, "UTF8") || absl::EqualsIgnoreCase(encoding, "UTF-8");
}

Status decode_text(File& file, Compression compression, const std::string& encoding, TextSink sink) {
  if (encoding.empty()) return decompress_file(file, compression, sink);
  SIDEDB_ASSIGN(const Converter converter, open_converter(encoding));
  std::string pending;  // ends with an incomplete character between two pieces
  std::string buffer(kBufferBytes, '\0');
  uint64_t line = 1;
  const auto make_conversion_error = [&](std::string_view bytes) {
    return make_error(ErrorCode::kCharacterNotInRepertoire, "line {} has the bytes {:?}, which are not valid in {}",
                      line, bytes.substr(0, 4), encoding);
  };
  SIDEDB_TRY(decompress_file(file, compression, [&](std::string_view bytes) -> Status {
    char* input = pending.append(bytes).data();
    size_t input_size = pending.size();
    for (int error = E2BIG; error == E2BIG;) {
      char* output = buffer.data();
      size_t free_size = buffer.size();
      error = iconv(converter.get(), &input, &input_size, &output, &free_size) == SIZE_MAX ? errno : 0;
      const std::string_view text(buffer.data(), output);
      line += count_occurrences(text, '\n');
      SIDEDB_TRY(sink(text));
      if (error == EILSEQ) return make_conversion_error({input, input_size});
    }
    pending.erase(0, pending.size() - input_size);
    return Ok{};
  }));
  if (!pending.empty()) return make_conversion_error(pending);
  // Some converters hold back a character until they know that no combining one follows.
  char* output = buffer.data();
  size_t free_size = buffer.size();
  iconv(converter.get(), nullptr, nullptr, &output, &free_size);
  return sink({buffer.data(), output});
}

}  // namespace sidedb
