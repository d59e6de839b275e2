CREATE TABLE addresses (address inet PRIMARY KEY, block cidr, others inet[]);
INSERT INTO addresses VALUES ('10.1.2.3', '10.1', '{::1}'), ('10.1.2.3/8', '10/8', NULL), ('10.0.0.1/8', '192.168.1', NULL), ('9.255.0.0/31', '128', NULL), ('10.1.0.0/16', '0.0.0.0/0', NULL), ('::ffff:1.2.3.4', '2001:db8::/32', '{1.2.3.4/5}'), ('2001:DB8:0:0:1:0:0:1/64', '::/0', NULL), ('10.1/16', '224', NULL) ON CONFLICT DO NOTHING;
INSERT INTO addresses VALUES ($1, $2) \bind 127.0.0.1 127.0.0.0/8
SELECT * FROM addresses ORDER BY address;
SELECT address FROM addresses WHERE address > $1 ORDER BY block DESC \bind 10.0.0.0/8
SELECT address::text, address::cidr, block::inet, block::text, host(address), masklen(address), family(block), network(address), broadcast(address), netmask(address), hostmask(address), set_masklen(address, 12), set_masklen(block, 4), to_jsonb(address) FROM addresses;
SELECT address, address << block, address <<= '10.0.0.0/8', block >> '10.1.1.1', block >>= address, address && '10.1.2.0/24', address = block FROM addresses;
SELECT min(address), max(block), count(DISTINCT network(address)) FROM addresses;
SELECT '10.1.2.3/8'::cidr; -- error 22P02
SELECT '10.1.2'::inet; -- error 22P02
SELECT '1.2.3.256'::inet; -- error 22P02
SELECT '::1/129'::inet; -- error 22P02
SELECT ''::inet; -- error 22P02
