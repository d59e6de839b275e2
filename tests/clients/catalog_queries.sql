-- In the format of support/sql_scripts.py. OIDs differ between the servers, so they are shown as names.
SELECT oid::regclass, relnamespace::regnamespace, reltype::regtype, relowner::regrole, relam, relhasindex, relkind, relnatts, relchecks, relhasrules, relhastriggers, relreplident, relpersistence, relacl, reloptions FROM pg_class WHERE oid >= 16384 AND relname !~ '^pg_toast';
SELECT attrelid::regclass, attname, atttypid, attlen, attnum, atttypmod, attndims, attbyval, attalign, attstorage, attnotnull, atthasdef, attidentity, attgenerated, attcollation, format_type(atttypid, atttypmod), col_description(attrelid, attnum) FROM pg_attribute WHERE attrelid >= 16384 AND attrelid::regclass::text !~ '^pg_toast' AND attnum > 0 AND NOT attisdropped;
SELECT attrelid, attname, atttypid, attnum FROM pg_attribute WHERE attnum > 0 AND attname <> 'attmissingval' AND attrelid = ANY ('{pg_class,pg_attribute,pg_type,pg_namespace,pg_index,pg_constraint,pg_attrdef,pg_sequence,pg_description,pg_depend,pg_database,pg_am,pg_collation,pg_opclass,pg_proc,pg_trigger,pg_rewrite,pg_language,pg_tablespace}'::regclass[]);
SELECT oid, typname, typnamespace, typlen, typbyval, typtype, typcategory, typispreferred, typdelim, typelem, typarray, typinput, typoutput, typreceive, typsend, typalign, typstorage, typcollation FROM pg_type WHERE ltrim(typname, '_') = ANY ('{bool,bytea,char,name,int2,int4,int8,int2vector,oidvector,text,oid,xid,json,jsonb,float4,float8,bpchar,varchar,date,time,timestamp,timestamptz,interval,numeric,regclass,regtype,record,void,unknown,uuid,pg_node_tree}');
SELECT typname, typnamespace::regnamespace, typtype, typcategory, typrelid::regclass, typinput, pg_type_is_visible(oid) FROM pg_type WHERE typrelid >= 16384;
SELECT nspname, obj_description(oid, 'pg_namespace') FROM pg_namespace WHERE nspname !~ '^pg_';
SELECT indexrelid::regclass, indrelid::regclass, indnatts, indnkeyatts, indisunique, indnullsnotdistinct, indisprimary, indimmediate, indisvalid, indkey, indcollation, indclass, indoption, indpred, pg_get_indexdef(indexrelid), pg_get_indexdef(indexrelid, 0, true), pg_get_indexdef(indexrelid, 2, false) FROM pg_index WHERE indrelid IN (SELECT oid FROM pg_class WHERE oid >= 16384 AND relkind = 'r');
SELECT conname, connamespace::regnamespace, contype, condeferrable, condeferred, convalidated, conrelid::regclass, conindid::regclass, confrelid::regclass, confupdtype, confdeltype, confmatchtype, connoinherit, conkey, confkey, obj_description(oid, 'pg_constraint') FROM pg_constraint WHERE conrelid >= 16384;
SELECT conname, pg_get_constraintdef(oid), pg_get_constraintdef(oid, true), pg_get_expr(conbin, conrelid) FROM pg_constraint WHERE conrelid >= 16384;
SELECT adrelid::regclass, adnum, pg_get_expr(adbin, adrelid), pg_get_expr(adbin, adrelid, true) FROM pg_attrdef;
SELECT seqrelid::regclass, seqtypid, seqstart, seqincrement, seqmax, seqmin, seqcache, seqcycle FROM pg_sequence;
SELECT classoid::regclass, objsubid, description FROM pg_description WHERE objoid >= 16384;
SELECT objid::regclass, refobjid::regclass, refobjsubid, deptype FROM pg_depend JOIN pg_class ON oid = objid WHERE classid = 'pg_class'::regclass AND refclassid = classid AND relname !~ '^pg_toast' AND objid >= 16384;
SELECT conname, refobjid::regclass, refobjsubid, deptype FROM pg_depend JOIN pg_constraint ON oid = objid WHERE classid = 'pg_constraint'::regclass AND refclassid = 'pg_class'::regclass AND objid >= 16384;
SELECT ev_class::regclass, rulename, refobjid::regclass, refobjsubid, deptype FROM pg_depend JOIN pg_rewrite ON oid = objid WHERE classid = 'pg_rewrite'::regclass AND ev_class >= 16384;
SELECT datname, datdba, pg_encoding_to_char(encoding), datcollate, datistemplate FROM pg_database WHERE datname = current_database();
SELECT * FROM pg_roles WHERE rolname = current_user;
SELECT * FROM pg_user;
SELECT oid, amname, amtype FROM pg_am WHERE amname IN ('heap', 'btree');
SELECT * FROM pg_collation WHERE oid IN (100, 950, 951);
SELECT opcname, opcintype, opcdefault FROM pg_opclass WHERE oid IN (SELECT unnest(indclass) FROM pg_index WHERE indrelid = 'customers'::regclass);
SELECT oid::regprocedure, prokind, proretset, proisstrict, provolatile, pronargs, prorettype, proargtypes, pg_get_function_result(oid), pg_get_function_arguments(oid) FROM pg_proc WHERE proname IN ('now', 'initcap', 'split_part');
SET lock_timeout = '2min';
SELECT name, setting, unit FROM pg_settings WHERE name IN ('lock_timeout', 'statement_timeout', 'work_mem', 'effective_cache_size', 'max_index_keys', 'TimeZone', 'search_path', 'transaction_isolation');
SELECT * FROM pg_enum, pg_inherits, pg_policy, pg_publication;
SELECT * FROM pg_tables WHERE schemaname IN ('public', 'archive');
SELECT * FROM pg_indexes WHERE schemaname IN ('public', 'archive');
SELECT * FROM pg_sequences;
SELECT schemaname, viewname, viewowner FROM pg_views WHERE schemaname = 'public';

SELECT * FROM information_schema.schemata WHERE schema_name <> 'pg_toast';
SELECT * FROM information_schema.tables WHERE table_schema IN ('public', 'archive');
SELECT * FROM information_schema.columns WHERE table_schema IN ('public', 'archive');
SELECT table_catalog, table_schema, table_name, check_option, is_updatable FROM information_schema.views WHERE table_schema = 'public';
SELECT * FROM information_schema.sequences;
SELECT * FROM information_schema.table_constraints WHERE table_schema IN ('public', 'archive') AND constraint_name !~ 'not_null';
SELECT table_name, check_clause FROM information_schema.table_constraints NATURAL JOIN information_schema.check_constraints WHERE table_schema IN ('public', 'archive');
SELECT * FROM information_schema.key_column_usage WHERE table_schema IN ('public', 'archive');
SELECT * FROM information_schema.referential_constraints;
SELECT * FROM information_schema.constraint_column_usage WHERE table_schema IN ('public', 'archive');

SELECT 'ORDERS'::regclass, 'archive.orders'::regclass, 'archive."Old Orders"'::regclass::text, 'pg_class'::regclass::oid, 1259::regclass, 0::regclass, 7::regclass, 'information_schema.tables'::regclass;
SELECT 'int'::regtype, 'varchar(5)[]'::regtype, 'timestamp with time zone'::regtype::oid, '"char"'::regtype, 'orders'::regtype, 'public'::regnamespace::oid, 'now'::regproc, 'lower(text)'::regprocedure, 10::regrole;
SELECT to_regclass('absent'), to_regclass('absent.orders'), to_regclass('totals'), to_regtype('absent'), to_regtype('int8'), to_regnamespace('archive'), to_regrole('absent'), to_regproc('abs'), to_regclass('1259'), pg_my_temp_schema(), pg_is_other_temp_schema(11), pg_tablespace_location(1663), pg_size_pretty(1e5);
SELECT 'absent'::regclass; -- error 42P01
SELECT 1 FROM pg_trigger WHERE tgrelid = 'absent'::regclass; -- error 42P01
SELECT 'absent'::regtype; -- error 42704
SELECT 'int; SELECT 1'::regtype; -- error 42601
SELECT 'absent'::regnamespace; -- error 3F000
SELECT 'abs'::regproc; -- error 42725
SELECT absent FROM pg_class; -- error 42703
SELECT relname FROM pg_class WHERE oid = $1::regclass \bind orders
SELECT format_type(1042, -1), format_type(1042, NULL), format_type(1014, 9), format_type(23, 5), format_type(1184, 2), format_type(0, NULL), format_type(7, NULL), format_type(NULL, 1);
SELECT pg_get_serial_sequence('orders', 'id'), pg_get_serial_sequence('archive."Old Orders"', 'Number'), pg_get_serial_sequence('orders', 'ticket');
SELECT pg_get_serial_sequence('orders', 'absent'); -- error 42703
SELECT pg_get_indexdef(7), pg_get_constraintdef(7), pg_get_viewdef(7), pg_get_viewdef('orders'), pg_table_is_visible(7), pg_get_userbyid(7), obj_description(7, 'pg_class'), col_description(7, 1);
SELECT has_table_privilege('orders', 'SELECT'), has_table_privilege(current_user, 'orders'::regclass, 'INSERT'), has_schema_privilege('archive', 'USAGE'), has_column_privilege('orders', 'id', 'UPDATE'), has_database_privilege(current_database(), 'CONNECT'), pg_has_role(10, 'USAGE');
SELECT has_table_privilege('absent', 'SELECT'); -- error 42P01
SELECT pg_size_pretty(size) FROM unnest('{0,10239,10240,-10752,10485247,10485248,9223372036854775807}'::int8[]) size;
SELECT (pair).x, (pair).n, pair FROM (SELECT information_schema._pg_expandarray(ARRAY['a', 'b']) AS pair) pairs;
SELECT (jsonb_each('{"a": 1, "b": [2]}')).value, jsonb_each_text('{"c": 3}');
SELECT (jsonb_each('{}')).absent FROM pg_am; -- error 42703
SET search_path = absent, archive, public;
SELECT current_schema();
SELECT current_schema(), current_schemas(true), current_schemas(false), 'public.orders'::regclass, 'archive.orders'::regclass, 'customers'::regclass;
SELECT relname, pg_table_is_visible(oid) FROM pg_class WHERE relkind = 'r' AND oid >= 16384;
