-- Unlike FunctionDifferentialTest, this script fails if a call is refused.
SELECT hashtext(t), hashtextextended(t, 0), hashtextextended(t, -7000000000) FROM generate_series(0, 40) n, left('é😀' || md5('a') || md5('b'), n) t
SELECT age(a, b), age(a::timestamp, b::timestamp) FROM generate_series(timestamptz '2023-12-30 22:00Z', '2024-04-02', '113 hours 0.5 s') a, generate_series(timestamptz '2023-01-31 01:00Z', '2024-04-02', '707 hours') b
SET TIME ZONE 'America/New_York'
SELECT age(a, b), to_char(a, 'HH24:MI OF FMOF TZH:TZM') FROM generate_series(timestamptz '2024-11-03 03:00Z', '2024-11-03 08:00Z', '25 min') a, generate_series(timestamptz '2024-11-03 03:00Z', '2024-11-03 08:00Z', '35 min') b
SELECT to_timestamp('2024-03-10 02:30', 'YYYY-MM-DD HH24:MI'), to_timestamp('2024-11-03T01:30:59', 'YYYY-MM-DD"T"HH24:MI:SS')
SET TIME ZONE 'America/St_Johns'
SELECT to_char(timestamptz '2024-01-01 00:00Z', 'OF TZH TZM'), to_char(timestamp '2024-01-01', 'OF')
SET TIME ZONE 'UTC'
SELECT age(current_date - 3), age(current_date::timestamp + interval '1 hour')
SELECT make_interval(), make_interval(1, 2, 3, 4, 5, 6, 7.0000005), make_interval(mins => 10), make_interval(1, secs := -0.5, days => 2), make_interval(hours => 2147483647, mins => NULL)
SELECT make_interval(mins => n, hours => 2000000000) FROM generate_series(1, 3) n
SELECT make_interval(minutes => 1)
SELECT make_interval(mins => 1, 2)
SELECT make_interval(1, years => 2)
SELECT make_interval(secs => 'NaN')
SELECT date_bin('15 min', t, '2024-01-01 00:05'), date_bin('1 day 1 s', t::timestamptz, '2030-01-01') FROM generate_series(timestamp '2023-12-31 23:20', '2024-01-01 01:00', '5 min') t
SELECT date_bin('0', now(), now())
SELECT date_trunc('day', timestamptz '2024-03-10 03:00Z', 'America/New_York'), date_trunc('hour', timestamptz '2024-03-10 03:00Z', 'Asia/Kolkata')
SELECT v, t, to_char(v, f || t) FROM unnest('{0,0.004,-0.004,0.5,-0.05,1,9.995,-12.5,100,999.999,1234.5,-1234567.891,1e12}'::numeric[]) v, unnest('{"",FM}'::text[]) f, unnest('{9,0,999,000,909,9.99,0.99,9.00,90.909,99.09,"9,999","0,000.00","999,999,990.00","$9,999.99",9G999D99,"990.0 %","€ 90"}'::text[]) t
SELECT to_char(7, 'FM000'), to_char(-7::bigint, '99.9'), to_char(7::smallint, '99')
SELECT to_date('2024-02-29', 'YYYY-MM-DD'), to_date('05/03/2024', 'DD/MM/YYYY'), to_date('20240305', 'YYYYMMDD'), to_date('2024.03', 'YYYY.MM'), to_timestamp('20240305 235959', 'YYYYMMDD HH24MISS')
SELECT to_date('2023-02-29', 'YYYY-MM-DD')
SELECT to_timestamp('2023-02-01 24:00', 'YYYY-MM-DD HH24:MI')
SELECT t, p, f, regexp_replace(t, p, '<&>', f) FROM unnest('{"",abc,"aAb 😀b",+1 (555) 010,abab}'::text[]) t, unnest(ARRAY['', 'b*', 'a|ab', '^a', 'b$', '\D', '\s+', '(a|b)+', '[^a]', 'x?', '^|$', '(a|ab)(c|bab)?']) p, unnest('{"",g,i,gi}'::text[]) f
SELECT regexp_replace('abab', 'b', '')
SELECT jsonb_pretty(d::jsonb) FROM unnest(ARRAY['1', '"a\n"', '[]', '{}', '[[], {}, null]', '{"b": {"c": [1, {"d": {}}]}, "a\"": true}']) d
SELECT jsonb_extract_path(d::jsonb, 'a', '1'), jsonb_extract_path_text(d::jsonb, 'a'::varchar), json_extract_path(d::json, 'a', '-1'), json_extract_path_text(d::json, 'a', NULL) FROM unnest(ARRAY['1', '{"a": [1,  {"b":2}]}', '{"a": "x"}', NULL]) d
SELECT jsonb_exists('{"a": 1}', 'a'), jsonb_exists_any('["a"]', '{b,a}'), jsonb_exists_all('{"a": 1}', '{b,a}'), jsonb_extract_path('{"a": 1}', 'a')
SELECT num_nulls(1, NULL, 'a'), num_nonnulls(NULL::int, now())
CREATE TABLE holds (id int PRIMARY KEY, user_id int, guest text, duration interval DEFAULT make_interval(mins => 10), CHECK (num_nonnulls(user_id, guest) = 1))
INSERT INTO holds VALUES (1, 1, 'x')
INSERT INTO holds VALUES (1, 1, NULL) RETURNING duration
SELECT quote_literal(5), quote_nullable(true), quote_nullable(NULL::int), quote_literal(NULL::date), quote_literal(ARRAY['a''b'])
CREATE TABLE sales (sold date, paid timestamptz)
CREATE INDEX ON sales (extract(year FROM sold), date_part('hour', sold::timestamp))
CREATE INDEX ON sales (extract(year FROM paid))
INSERT INTO sales VALUES ('2027-01-01')
SELECT row_to_json(a), row_to_json(b) FROM sales a (renamed), (TABLE sales) b (renamed)
SELECT '12' ~ '^\d{02}$', 'a{02}' ~ '^a{02}$', 'aa' ~ '^a{01,003}$', '' ~ '^a{00}$', repeat('a', 100) ~ '^a{0100,}$'
