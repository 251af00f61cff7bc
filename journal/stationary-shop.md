# A `shop` whose work does not grow

## Problem

A purchase reads all earlier orders of its customer, and the customers were fixed. It therefore read 10 x (orders now / orders loaded) rows: at 8 GiB and
40,000 txn/s, twice as many after 17 minutes. A ten-minute run would have measured the drift, and a faster build would have been given more work.

## Options

The schema and the loaded data had to stay. Generators on twelve machines must agree on the customers without talking to each other for each purchase.

| Option | Mean orders read, at growth g (orders added / orders loaded) | Verdict |
|---|---|---|
| Fixed customers | 10 (1 + g) | The problem |
| Append one customer for each 7.5 orders, and choose by Zipf's law over all | By calculation it rises from 10 to 15: old customers keep their ranks and go on collecting orders | My first guess, and the obvious reading of "add customers in proportion". Not built |
| `LIMIT 10` on the read | Constant | The checker could no longer require that each purchase counts one order more than the last. Not built |
| Pass each rank to a new customer after a fixed lifetime, with a random phase | 10 (1 - g^2 / 2) during the first lifetime, by calculation | Not built |
| **Pass each rank on at the events of a Poisson process of rate 1 in g** | 10: the survivors have e^-g (1 + g), and the successors 1 - e^-g (1 + g) | Chosen |

The process is seeded by the rank, so the customer is a pure function of the rank and the purchase count. Each generator adds its purchases to a counter row twice a second.
The purchase inserts its customer with `ON CONFLICT DO NOTHING` if it has read no order, in the same statement.

## Measurements

One node, 13,906 loaded orders, two runs of 25 s in a row; `avg(earlier_order_count)` for each 10,000 purchases. These are counts, so the busy machine does not matter.

| | 1st | 2nd | 3rd | 4th | 5th |
|---|---|---|---|---|---|
| 0.3.1 | 13.0 | 19.9 | 25.6 | | |
| Now | 9.9 | 9.9 | 12.8 | 11.9 | 11.7 |

The step is the start of the second run. The first ended with 6 s of backlog, whose purchases were made after the last report, so the second returned to customers that had already been replaced.
The counter missed 5,700 purchases in all: 41% of this tiny table, and 0.05% of 8 GiB. I left that. `ShopDataTest` stays within 9.3 to 10.7 while the table grows fivefold.

## Cost

Two in fifteen purchases insert a customer, and every purchase sends about 100 more bytes of parameters. Figures of `shop` from before this change are not comparable.
