-- inet and cidr
CREATE TABLE hosts (id serial PRIMARY KEY, a inet UNIQUE, n cidr, l inet[])
CREATE INDEX ON hosts (n)
INSERT INTO hosts (a, n, l) VALUES ('10.1.2.3', '10.1.2.3'::inet, '{"10.1.2.3"}') RETURNING a, n, l
SELECT '10.1.2.3'::cidr
INSERT INTO hosts (a, n, l) VALUES ('10.1.2.3/8', '10.1.2.3/8'::inet, '{"10.1.2.3/8"}') RETURNING a, n, l
SELECT '10.1.2.3/8'::cidr
INSERT INTO hosts (a, n, l) VALUES ('10.0.0.0/8', '10.0.0.0/8'::inet, '{"10.0.0.0/8"}') RETURNING a, n, l
SELECT '10.0.0.0/8'::cidr
INSERT INTO hosts (a, n, l) VALUES ('10.0.0.0/9', '10.0.0.0/9'::inet, '{"10.0.0.0/9"}') RETURNING a, n, l
SELECT '10.0.0.0/9'::cidr
INSERT INTO hosts (a, n, l) VALUES ('10.128.0.0/9', '10.128.0.0/9'::inet, '{"10.128.0.0/9"}') RETURNING a, n, l
SELECT '10.128.0.0/9'::cidr
INSERT INTO hosts (a, n, l) VALUES ('10.1/16', '10.1/16'::inet, '{"10.1/16"}') RETURNING a, n, l
SELECT '10.1/16'::cidr
INSERT INTO hosts (a, n, l) VALUES ('10.1', '10.1'::inet, '{"10.1"}') RETURNING a, n, l
SELECT '10.1'::cidr
INSERT INTO hosts (a, n, l) VALUES ('10', '10'::inet, '{"10"}') RETURNING a, n, l
SELECT '10'::cidr
INSERT INTO hosts (a, n, l) VALUES ('224', '224'::inet, '{"224"}') RETURNING a, n, l
SELECT '224'::cidr
INSERT INTO hosts (a, n, l) VALUES ('192.168.1', '192.168.1'::inet, '{"192.168.1"}') RETURNING a, n, l
SELECT '192.168.1'::cidr
INSERT INTO hosts (a, n, l) VALUES ('128', '128'::inet, '{"128"}') RETURNING a, n, l
SELECT '128'::cidr
INSERT INTO hosts (a, n, l) VALUES ('0.0.0.0/0', '0.0.0.0/0'::inet, '{"0.0.0.0/0"}') RETURNING a, n, l
SELECT '0.0.0.0/0'::cidr
INSERT INTO hosts (a, n, l) VALUES ('255.255.255.255', '255.255.255.255'::inet, '{"255.255.255.255"}') RETURNING a, n, l
SELECT '255.255.255.255'::cidr
INSERT INTO hosts (a, n, l) VALUES ('256.1.1.1', '256.1.1.1'::inet, '{"256.1.1.1"}') RETURNING a, n, l
SELECT '256.1.1.1'::cidr
INSERT INTO hosts (a, n, l) VALUES ('1.2.3.4/33', '1.2.3.4/33'::inet, '{"1.2.3.4/33"}') RETURNING a, n, l
SELECT '1.2.3.4/33'::cidr
INSERT INTO hosts (a, n, l) VALUES ('1.2.3.4.5', '1.2.3.4.5'::inet, '{"1.2.3.4.5"}') RETURNING a, n, l
SELECT '1.2.3.4.5'::cidr
INSERT INTO hosts (a, n, l) VALUES ('010.1.1.1', '010.1.1.1'::inet, '{"010.1.1.1"}') RETURNING a, n, l
SELECT '010.1.1.1'::cidr
INSERT INTO hosts (a, n, l) VALUES ('::', '::'::inet, '{"::"}') RETURNING a, n, l
SELECT '::'::cidr
INSERT INTO hosts (a, n, l) VALUES ('::1', '::1'::inet, '{"::1"}') RETURNING a, n, l
SELECT '::1'::cidr
INSERT INTO hosts (a, n, l) VALUES ('::2', '::2'::inet, '{"::2"}') RETURNING a, n, l
SELECT '::2'::cidr
INSERT INTO hosts (a, n, l) VALUES ('::1:2', '::1:2'::inet, '{"::1:2"}') RETURNING a, n, l
SELECT '::1:2'::cidr
INSERT INTO hosts (a, n, l) VALUES ('::ffff:1.2.3.4', '::ffff:1.2.3.4'::inet, '{"::ffff:1.2.3.4"}') RETURNING a, n, l
SELECT '::ffff:1.2.3.4'::cidr
INSERT INTO hosts (a, n, l) VALUES ('::1.2.3.4/120', '::1.2.3.4/120'::inet, '{"::1.2.3.4/120"}') RETURNING a, n, l
SELECT '::1.2.3.4/120'::cidr
INSERT INTO hosts (a, n, l) VALUES ('2001:DB8::/32', '2001:DB8::/32'::inet, '{"2001:DB8::/32"}') RETURNING a, n, l
SELECT '2001:DB8::/32'::cidr
INSERT INTO hosts (a, n, l) VALUES ('2001:db8:0:1:0:0:0:1/64', '2001:db8:0:1:0:0:0:1/64'::inet, '{"2001:db8:0:1:0:0:0:1/64"}') RETURNING a, n, l
SELECT '2001:db8:0:1:0:0:0:1/64'::cidr
INSERT INTO hosts (a, n, l) VALUES ('1:0:0:2:0:0:3:4', '1:0:0:2:0:0:3:4'::inet, '{"1:0:0:2:0:0:3:4"}') RETURNING a, n, l
SELECT '1:0:0:2:0:0:3:4'::cidr
INSERT INTO hosts (a, n, l) VALUES ('1:2:3:4:5:6:0:8', '1:2:3:4:5:6:0:8'::inet, '{"1:2:3:4:5:6:0:8"}') RETURNING a, n, l
SELECT '1:2:3:4:5:6:0:8'::cidr
INSERT INTO hosts (a, n, l) VALUES ('1::', '1::'::inet, '{"1::"}') RETURNING a, n, l
SELECT '1::'::cidr
INSERT INTO hosts (a, n, l) VALUES ('1::2::3', '1::2::3'::inet, '{"1::2::3"}') RETURNING a, n, l
SELECT '1::2::3'::cidr
INSERT INTO hosts (a, n, l) VALUES ('::1/129', '::1/129'::inet, '{"::1/129"}') RETURNING a, n, l
SELECT '::1/129'::cidr
INSERT INTO hosts (a, n, l) VALUES ('fe80::1%eth0', 'fe80::1%eth0'::inet, '{"fe80::1%eth0"}') RETURNING a, n, l
SELECT 'fe80::1%eth0'::cidr
INSERT INTO hosts (a, n, l) VALUES ('host', 'host'::inet, '{"host"}') RETURNING a, n, l
SELECT 'host'::cidr
INSERT INTO hosts (a, n, l) VALUES ('1:2:3', '1:2:3'::inet, '{"1:2:3"}') RETURNING a, n, l
SELECT '1:2:3'::cidr
INSERT INTO hosts (a, n, l) VALUES ('12345::', '12345::'::inet, '{"12345::"}') RETURNING a, n, l
SELECT '12345::'::cidr
INSERT INTO hosts (a, n, l) VALUES ('', ''::inet, '{""}') RETURNING a, n, l
SELECT ''::cidr
SELECT a, n, a::text, n::text, host(a), family(a), masklen(n), network(a), broadcast(a), set_masklen(a, 8), set_masklen(n, 4), to_json(a), a || '' FROM hosts ORDER BY a
SELECT x.a, y.n, x.a << y.n, x.a <<= y.n, x.a >> y.n, x.a >>= y.n, x.a && y.n, x.a < y.n, x.a = y.n FROM hosts x, hosts y
SELECT a FROM hosts WHERE a > '10.0.0.0/8' AND a <= '::1' ORDER BY a DESC
SELECT n, count(*), min(a), max(n) FROM hosts WHERE n IN ('10.0.0.0/8', '10.1.2.3') OR n = '10.1.2.3/8'::inet GROUP BY n
SELECT count(*) FROM hosts x JOIN hosts y ON x.a = y.n
SELECT set_masklen('1.2.3.4'::inet, 33)
INSERT INTO hosts (a) VALUES ('10.1.2.3/32')
ALTER TABLE hosts ALTER n TYPE inet, ALTER a TYPE text
SELECT a, n FROM hosts
SELECT typname, typcategory, typispreferred, typlen, typstorage, typalign, typinput, typarray FROM pg_type WHERE typname IN ('inet', 'cidr', '_inet')
