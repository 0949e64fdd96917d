# Questions for a worker's catalog moved leaders

**Found by** an independent tester (a model), with a token that was limited to one query, on three cores.

**How it showed.** 5,000 such questions at once caused two to six elections.

**Cause.** A keeper passes each on over a new TLS connection, and began up to 1,024 handshakes at once for each client.

**Fix.** A keeper has at most four such handshakes open with each node.

**Cost.** A question that has waited 2 s for its turn is told to ask again. So a flood can delay an operator's question for the same node.

**Test.** `only_a_few_questions_for_one_node_shake_hands_at_once`.
