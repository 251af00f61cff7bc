SELECT lower('BJÖRK İ ΟΔΟΣ ẞ 𐐀'), upper('Straße ǆ ÿ ﬁ'), initcap('élan ÉLAN o''ÉIL 1é ǆa'), 'Zoë' ILIKE 'ZOË%', 'Zoë' ~* '^ZOË', 'Zoë' ~ '^\w+$', regexp_replace('ÄäÖ', 'ä', '-', 'gi')
-- Characters of Unicode 14, whose properties later versions have not changed.
SELECT n, lower(chr(n)), upper(chr(n)) FROM generate_series(128, 70000) n WHERE lower(chr(n)) <> upper(chr(n)) AND n NOT IN (411, 612, 7305, 7306) AND n NOT BETWEEN 42955 AND 42972 AND n NOT BETWEEN 68928 AND 69007
SELECT c, md5(string_agg(chr(n), '' ORDER BY n) FILTER (WHERE chr(n) ~ p)), count(*) FILTER (WHERE chr(n) COLLATE "C" ~ p) FROM unnest('{alnum,alpha,ascii,blank,cntrl,digit,graph,lower,print,punct,space,upper,word,xdigit}'::text[]) c, concat('[[:', c, ':]]') p, generate_series(1, 8300) n WHERE n < 768 OR n BETWEEN 880 AND 2000 OR n > 7679
SELECT lower('É' COLLATE "C"), lower('É' COLLATE "default"), upper(trim('é' COLLATE "POSIX") || 'é'), lower('É'::name), lower('É'::name::text COLLATE "default"), lower(length('a' COLLATE "C") || 'É'), 'é' ILIKE 'É' COLLATE "C"
SHOW lc_ctype
CREATE TABLE fans (id int PRIMARY KEY, name text, code text COLLATE "C")
CREATE TABLE invalid (id int COLLATE "C")
CREATE UNIQUE INDEX ON fans (lower(name))
CREATE UNIQUE INDEX ON fans (lower(code))
INSERT INTO fans VALUES (1, 'Zoë', 'Zoë'), (2, 'BJÖRK', 'ZOË')
INSERT INTO fans VALUES (3, 'ZOË', 'x')
SELECT id FROM fans WHERE lower(name) = 'björk'
SELECT id FROM fans WHERE lower(name COLLATE "C") = 'bjÖrk'
SELECT id FROM fans WHERE lower(code COLLATE "default") = 'zoë'
SELECT lower(name COLLATE "C"), lower(name), lower(code), lower(name || code), lower(coalesce(name, code)), lower(nullif(code || code || name, '')), lower(CASE WHEN code > '' THEN name END), lower((SELECT code)), lower((SELECT name ORDER BY code)) FROM fans
SELECT lower(max(code)), lower(min(name)), lower(min(name COLLATE "C")) FROM fans WHERE id = 2
SELECT upper(lag(code) OVER (ORDER BY id)), code ILIKE ANY (ARRAY['zoë']), 'zoë' ILIKE ANY (ARRAY[code]), 'zoë' ILIKE ALL (SELECT code FROM fans) FROM fans
WITH f AS (SELECT * FROM fans) SELECT lower(a), lower(b) FROM (SELECT code a, name b FROM f UNION SELECT 'É', 'É') s
SELECT lower(c), lower(n) FROM fans, unnest(ARRAY[code]) c, unnest(ARRAY[name]) n
SELECT attname, attcollation FROM pg_attribute WHERE attrelid = 'fans'::regclass AND attnum > 0
ALTER TABLE fans ALTER code TYPE text
ALTER TABLE fans ALTER name TYPE text COLLATE "C"
SELECT id FROM fans WHERE lower(name) = 'bjÖrk'
-- CREATE TABLE AS keeps the collation of each result column
CREATE TABLE collated_source (ascii_name text COLLATE "C", name varchar(5), names text[] COLLATE "C")
INSERT INTO collated_source VALUES ('É', 'É', '{É}')
CREATE TABLE collated_copy AS SELECT *, ascii_name || name AS joined, name COLLATE "C" AS explicit, ascii_name COLLATE "default" AS reset, (SELECT max(ascii_name) FROM collated_source) AS nested, length(ascii_name) AS size FROM collated_source
SELECT lower(ascii_name), lower(name), lower(names[1]), lower(joined), lower(explicit), lower(reset), lower(nested), size FROM collated_copy
CREATE TABLE collated_union AS SELECT ascii_name FROM collated_source UNION SELECT 'Ö' WITH NO DATA
INSERT INTO collated_union VALUES ('É') RETURNING lower(ascii_name)
