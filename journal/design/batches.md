# Batches over HTTP

A request for each call cost the caller and the port more than the call itself, and made both clients queue calls for connections.
