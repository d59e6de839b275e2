-- Parameter defaults and connection limits in the catalogs, and who may change them.
CREATE USER limited CONNECTION LIMIT 5
CREATE USER unlimited
CREATE USER invalid CONNECTION LIMIT -2 -- error 22023
ALTER ROLE limited SET statement_timeout = '5s'
ALTER ROLE limited SET search_path = "$user", 'Odd Name', public
ALTER USER limited SET app.tenant TO 7
ALTER ROLE limited SET timezone = 'Asia/Tokyo'
ALTER ROLE limited SET statement_timeout = '6s'
SELECT rolname, rolconnlimit, rolconfig::text FROM pg_roles WHERE rolname ~ 'limited' ORDER BY 1
SELECT useconfig::text FROM pg_user WHERE usename = 'limited'
ALTER ROLE limited SET statement_timeout = 'soon' -- error 22023
ALTER ROLE limited SET absent = 1 -- error 42704
ALTER ROLE limited SET server_version = '1' -- error 55P02
ALTER ROLE absent SET lock_timeout = '1s' -- error 42704
ALTER ROLE pg_read_all_data SET lock_timeout = '1s' -- error 42939
ALTER ROLE limited RESET app.tenant
ALTER ROLE limited SET TimeZone TO DEFAULT
ALTER ROLE limited RESET lock_timeout
SET lock_timeout = '2s'
ALTER ROLE unlimited SET lock_timeout FROM CURRENT
RESET lock_timeout
BEGIN
ALTER ROLE limited RESET ALL
ALTER ROLE limited CONNECTION LIMIT 1
ROLLBACK
SELECT rolname, rolconnlimit, setdatabase, setconfig::text FROM pg_db_role_setting JOIN pg_roles r ON r.oid = setrole WHERE rolname ~ 'limited' ORDER BY 1
SET ROLE limited
ALTER ROLE limited SET lock_timeout = '1s'
ALTER ROLE CURRENT_USER RESET search_path
ALTER ROLE unlimited SET lock_timeout = '1s' -- error 42501
ALTER ROLE ALL SET lock_timeout = '1s' -- error 42501
ALTER ROLE limited CONNECTION LIMIT -1 -- error 42501
ALTER DATABASE postgres SET lock_timeout = '1s' -- error 42501
ALTER DATABASE postgres CONNECTION LIMIT 1 -- error 42501
RESET ROLE
ALTER ROLE unlimited RESET ALL
ALTER ROLE unlimited CONNECTION LIMIT 0
SELECT rolname, rolconnlimit, rolconfig::text FROM pg_roles WHERE rolname ~ 'limited' ORDER BY 1
DROP ROLE limited, unlimited
SELECT count(*) FROM pg_db_role_setting WHERE setrole <> 0 AND setrole NOT IN (SELECT oid FROM pg_roles)
