# Where the time goes

## The question

At the customer's full size, which stage takes a payment's time, and are the machines computing or waiting meanwhile? One host cannot answer that, as it has cores
for three keepers and no network. Earlier runs put 600 workers on 24 machines, so it is also open what 600 separate machines cost the keepers.
