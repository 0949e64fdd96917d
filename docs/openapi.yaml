openapi: 3.1.0
info:
  title: Twinrun
  version: 0.7.0
  description: >-
    Every keeper serves all of this. Each answer carries `Content-Digest` (RFC 9530), and a request's
    is checked if it has one. A batch's stream has a digest in each line instead.
    Errors are RFC 9457 problem documents. See http.md.
  license: {name: MIT OR Apache-2.0, identifier: MIT OR Apache-2.0}
servers:
  - url: https://localhost:7480
security:
  - token: [read]

paths:
  /v1/entities/{type}/{key}/{handler}:
    post:
      operationId: invoke
      summary: Run a handler, or give the outcome that this idempotency key already has
      security: [{token: [invoke]}]
      parameters:
        - $ref: '#/components/parameters/type'
        - $ref: '#/components/parameters/key'
        - {name: handler, in: path, required: true, schema: {$ref: '#/components/schemas/Identifier'}}
        - {name: Idempotency-Key, in: header, required: true, schema: {$ref: '#/components/schemas/Key'}}
        - name: Twinrun-Key-Padding
          in: header
          description: How many spaces the key has before and after it, which a header cannot carry
          schema: {type: string, pattern: '^[0-9]+ [0-9]+$'}
        - $ref: '#/components/parameters/prefer'
        - {name: traceparent, in: header, schema: {type: string}}
      requestBody:
        required: true
        content:
          application/json:
            schema:
              description: The handler's input
              oneOf: [{type: object}, {type: array, items: {}}, {type: string}, {type: number}, {type: boolean}, {type: 'null'}]
      responses: &outcomes
        '200':
          description: Committed, and so are its direct, undelayed sends
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Committed', not: {required: [sends]}}
        '202': &pending
          description: >-
            Not yet a success. The invocation committed, and a send is on its way that may still bounce.
            Repeat the request, and never under a new key
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Committed', required: [sends]}
        '424': &bounced
          description: >-
            Final. The invocation committed, and a direct send bounced. Its other sends stand, so do not
            retry it under a new key
          content:
            application/problem+json:
              schema: {$ref: '#/components/schemas/Problem', required: [result, version, copies, attempts, bounced]}
        4XX: &problem {$ref: '#/components/responses/Problem'}
        5XX: *problem
  /v1/entities/{type}/{key}:
    get:
      operationId: read
      summary: Read an entity's state, linearizably
      parameters: &entity
        - $ref: '#/components/parameters/type'
        - $ref: '#/components/parameters/key'
        - $ref: '#/components/parameters/prefer'
      responses:
        '200':
          description: The state
          content: {application/json: {schema: {$ref: '#/components/schemas/State'}}}
        default: *problem
    delete:
      operationId: delete
      summary: Delete an entity for good, with its history and its stored replies
      security: [{token: [delete]}]
      description: It invokes the type's deletion handler, which may decline. A repeat gets the outcome that its key has.
      parameters:
        - $ref: '#/components/parameters/type'
        - $ref: '#/components/parameters/key'
        - name: Idempotency-Key
          in: header
          description: Deletions without one share a key, so a further try needs its own
          schema: {$ref: '#/components/schemas/Key'}
        - $ref: '#/components/parameters/prefer'
        - {name: traceparent, in: header, schema: {type: string}}
      responses:
        '200':
          description: The entity is deleted, under this key or another. The direct sends that this key made have committed
          content:
            application/json:
              schema: {type: object, required: [deleted], additionalProperties: false, properties: {deleted: {type: boolean, enum: [true]}}}
        '202': *pending
        '424': *bounced
        default: *problem
  /v1/entities/{type}/{key}/queries/{name}:
    get:
      operationId: query
      summary: Run a read-only handler, linearizably
      parameters:
        - $ref: '#/components/parameters/type'
        - $ref: '#/components/parameters/key'
        - {name: name, in: path, required: true, schema: {$ref: '#/components/schemas/Identifier'}}
        - {name: input, in: query, description: The handler's input as JSON, schema: {type: string, default: 'null'}}
        - $ref: '#/components/parameters/prefer'
      responses:
        '200':
          description: What every copy returned
          content: {application/json: {schema: {$ref: '#/components/schemas/Queried'}}}
        default: *problem
  /v1/entities/{type}/{key}/invocations/{idempotencyKey}:
    get:
      operationId: recall
      summary: What the POST would now answer, without starting anything
      description: 404 means "not yet". The request may still be on its way, unless its key is cancelled.
      parameters: &invocation
        - $ref: '#/components/parameters/type'
        - $ref: '#/components/parameters/key'
        - {name: idempotencyKey, in: path, required: true, schema: {$ref: '#/components/schemas/Key'}}
        - $ref: '#/components/parameters/prefer'
      responses: *outcomes
  /v1/entities/{type}/{key}/invocations/{idempotencyKey}/cancel:
    post:
      operationId: cancel
      summary: End an idempotency key for good, unless its invocation has already logged a step
      description: It needs no body and no `Idempotency-Key` header. A repeat gets the same `cancelled`. It gets 503 while such an invocation has yet to end, and 410 `key_expired` if the key has expired or is known to have run in lost commits.
      security: [{token: [invoke]}]
      parameters: *invocation
      responses:
        '200':
          description: Cancelled, so that the key gets 410 `cancelled` and never runs, or else too late
          content:
            application/json:
              schema:
                type: object
                required: [cancelled]
                additionalProperties: false
                properties:
                  cancelled: {type: boolean}
                  status:
                    type: integer
                    description: If it is not cancelled, the status that a repeat of the invocation would now get
                  outcome:
                    description: With `status`, the body of that answer
                    oneOf: [{$ref: '#/components/schemas/Committed'}, {$ref: '#/components/schemas/Problem'}]
        default: *problem
  /v1/entities/{type}/{key}/history:
    get:
      operationId: history
      summary: An entity's commits
      parameters:
        - $ref: '#/components/parameters/type'
        - $ref: '#/components/parameters/key'
        - {name: after, in: query, description: Only the commits at or after this time, schema: {type: string, format: date-time}}
        - {name: before, in: query, description: Only the commits before this time, schema: {type: string, format: date-time}}
        - {name: order, in: query, description: Which come first, schema: {type: string, enum: [newest, oldest], default: newest}}
        - $ref: '#/components/parameters/cursor'
        - $ref: '#/components/parameters/limit'
      responses:
        '200':
          description: A page. `next` is null after the last commit
          content: {application/json: {schema: {$ref: '#/components/schemas/Commits'}}}
        default: *problem
  /v1/batch:
    post:
      operationId: batch
      summary: Make up to 10,000 calls about entities, whose answers stream back as they end
      description: >-
        The calls are independent, and run in any order. Each needs the scope that it would need alone.
        The outcome of a call that gets no line is unknown, so send it again under the same key.
      parameters:
        - $ref: '#/components/parameters/prefer'
        - {name: traceparent, in: header, schema: {type: string}}
      requestBody:
        required: true
        description: Up to 4 MiB. The schema is that of each line
        content: {application/jsonl: {schema: {$ref: '#/components/schemas/BatchCall'}}}
      responses:
        '200':
          description: >-
            A line for each call, in the order in which they end. The schema is that of each line, whose
            `digest` takes the place of a `Content-Digest`
          content: {application/jsonl: {schema: {$ref: '#/components/schemas/BatchAnswer'}}}
        default: *problem
  /v1/reads:
    post:
      operationId: readAll
      summary: Read several entities as of one instant
      description: It shows all or none of each atomic call, and both sides or neither of each posting between these entities. The states may have 2 MiB in all.
      parameters:
        - $ref: '#/components/parameters/prefer'
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [entities]
              additionalProperties: false
              properties:
                entities: {type: array, maxItems: 1000, items: {type: string, examples: [account/alice]}}
      responses:
        '200':
          description: In the order given. One that was never written has version 0, schema 0 and a null state.
          content:
            application/json:
              schema:
                type: object
                required: [entities]
                additionalProperties: false
                properties:
                  entities:
                    type: array
                    items:
                      type: object
                      required: [entity, version, schema, state]
                      additionalProperties: false
                      properties: {entity: {type: string}, version: {type: integer, minimum: 0}, schema: {type: integer, minimum: 0}, state: {}, deleted: {type: boolean, enum: [true]}}
        default: *problem
  /v1/entities/{type}:
    get:
      operationId: listEntities
      summary: List a type's entities, in the order of their keys
      parameters:
        - $ref: '#/components/parameters/type'
        - {name: prefix, in: query, description: Only the keys that begin with this, schema: {type: string}}
        - $ref: '#/components/parameters/cursor'
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 10000, default: 100}}
      responses:
        '200':
          description: A page. It may be empty and still have a `next`
          content:
            application/json:
              schema:
                type: object
                required: [entities, next]
                additionalProperties: false
                properties: {entities: {type: array, items: {type: string}}, next: {type: [string, 'null']}}
        default: *problem
  /v1/indexes:
    get:
      operationId: listIndexes
      summary: The indexes that the active build declares
      responses:
        '200':
          description: The indexes
          content:
            application/json:
              schema:
                type: object
                required: [indexes]
                additionalProperties: false
                properties:
                  indexes:
                    type: array
                    items:
                      type: object
                      required: [type, name, fields]
                      additionalProperties: false
                      properties: {type: {type: string}, name: {type: string}, fields: {type: array, items: {type: string}}}
        default: *problem
  /v1/indexes/{type}/{index}:
    get:
      operationId: lookUp
      summary: Find entities by the values of an index's fields
      parameters:
        - $ref: '#/components/parameters/type'
        - {name: index, in: path, required: true, schema: {$ref: '#/components/schemas/Identifier'}}
        - {name: prefix, in: query, description: 'A JSON list with the values of the first fields, such as ["m1","captured"]', schema: {type: string}}
        - {name: from, in: query, description: The next field has this JSON value or a later one, schema: {type: string}}
        - {name: before, in: query, description: The next field has an earlier value than this JSON value, schema: {type: string}}
        - {name: order, in: query, schema: {type: string, enum: [asc, desc], default: asc}}
        - $ref: '#/components/parameters/cursor'
        - $ref: '#/components/parameters/limit'
      responses:
        '200':
          description: A page. It may be empty and still have a `next`
          content:
            application/json:
              schema:
                type: object
                required: [entries, next, complete, fields]
                additionalProperties: false
                properties:
                  entries:
                    type: array
                    items:
                      type: object
                      required: [entity, values]
                      additionalProperties: false
                      properties:
                        entity: {type: string}
                        values: {type: array, description: 'A text, a number or a boolean for each field', items: {}}
                  next: {type: [string, 'null']}
                  complete: {type: boolean, description: 'If false, the index has yet to be filled, and entities may be missing'}
                  fields: {type: array, items: {type: string}}
        default: *problem
  /v1/exports:
    post:
      operationId: exportStates
      summary: The states of some types and their sends in flight, as of one consistent cut
      security: [{token: [feed]}]
      parameters:
        - {name: types, in: query, required: true, description: Separated by commas, schema: {type: string}}
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, additionalProperties: false, properties: {cursor: {type: [string, 'null']}}}
      responses:
        '200':
          description: A page. It may be empty and still have a `next`
          content:
            application/json:
              schema:
                type: object
                required: [taken, entities, sends, next]
                additionalProperties: false
                properties:
                  taken: {type: string, format: date-time}
                  entities:
                    type: array
                    items:
                      type: object
                      required: [entity, version, schema, state]
                      properties: {entity: {type: string}, version: {type: integer}, schema: {type: integer}, state: {}}
                  sends:
                    type: array
                    items:
                      type: object
                      required: [kind, from, to, handler, input, parked]
                      properties: {kind: {type: string}, from: {type: string}, to: {type: string}, handler: {type: string}, input: {}, parked: {type: [string, 'null']}}
                  next: {type: [string, 'null']}
        default: *problem
  /v1/changes:
    get:
      operationId: changes
      summary: The commits of all entities, in order for each
      security: [{token: [feed]}]
      parameters:
        - $ref: '#/components/parameters/since'
        - $ref: '#/components/parameters/entityType'
        - $ref: '#/components/parameters/part'
        - $ref: '#/components/parameters/cursor'
        - $ref: '#/components/parameters/limit'
        - $ref: '#/components/parameters/prefer'
      responses: &feed
        '200':
          description: A page. It always has a `next`. There is no news if it is empty and `more` is false
          content: {application/json: {schema: {$ref: '#/components/schemas/Commits'}}}
        default: *problem
    post:
      operationId: changesByPost
      summary: The same, for a cursor that is too long for a URL, as with thousands of shards
      security: [{token: [feed]}]
      parameters:
        - $ref: '#/components/parameters/since'
        - $ref: '#/components/parameters/entityType'
        - $ref: '#/components/parameters/part'
        - $ref: '#/components/parameters/limit'
        - $ref: '#/components/parameters/prefer'
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, additionalProperties: false, properties: {cursor: {type: [string, 'null']}}}
      responses: *feed
  /v1/placement/{type}/{key}:
    get:
      operationId: placement
      summary: An entity's shard and keepers
      parameters: *entity
      responses:
        '200':
          description: The placement
          content: {application/json: {schema: {$ref: '#/components/schemas/Placement'}}}
        default: *problem
  /v1/cluster:
    get:
      operationId: cluster
      summary: Every node's health, and counters summed over the keepers that answer
      responses:
        '200':
          description: The cluster
          content: {application/json: {schema: {$ref: '#/components/schemas/Cluster'}}}
        default: *problem

  /v1/effects:
    get:
      operationId: listEffects
      summary: List the effects in one state
      parameters:
        - {name: state, in: query, required: true, schema: {$ref: '#/components/schemas/EffectState'}}
        - $ref: '#/components/parameters/cursor'
        - $ref: '#/components/parameters/limit'
      responses:
        '200':
          description: A page
          content:
            application/json:
              schema:
                type: object
                required: [effects, next]
                additionalProperties: false
                properties:
                  effects: {type: array, items: {$ref: '#/components/schemas/Effect'}}
                  next: &maybeText {type: [string, 'null']}
        default: *problem
  /v1/effects/{key}:
    get:
      operationId: getEffect
      summary: One effect, and who settled it
      parameters: &effect
        - {name: key, in: path, required: true, schema: {$ref: '#/components/schemas/EffectKey'}}
      responses:
        '200':
          description: The effect
          content: {application/json: {schema: {$ref: '#/components/schemas/Effect'}}}
        default: *problem
  /v1/effects/{key}/settle:
    post:
      operationId: settle
      summary: Settle an unknown or orphaned effect
      security: &admin [{token: [admin]}]
      parameters: *effect
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [performed]
              additionalProperties: false
              properties:
                performed: &flag {type: boolean}
                note: &text {type: string}
                by: *text
                close: *flag
                dry_run: *flag
      responses:
        '200':
          description: Settled, or with `dry_run`, possible to settle
          content:
            application/json:
              schema:
                type: object
                required: [key, performed, dry_run]
                additionalProperties: false
                properties: {key: *text, performed: *flag, dry_run: *flag}
        default: *problem
  /v1/sends:
    get:
      operationId: listSends
      summary: List parked sends, or those that operators have handled
      parameters:
        - {name: state, in: query, schema: {type: string, enum: [parked, handled]}}
        - $ref: '#/components/parameters/cursor'
        - $ref: '#/components/parameters/limit'
      responses:
        '200':
          description: A page
          content:
            application/json:
              schema:
                type: object
                required: [sends, next]
                additionalProperties: false
                properties:
                  sends: {type: array, items: {$ref: '#/components/schemas/Send'}}
                  next: *maybeText
        default: *problem
  /v1/sends/{id}/bounce:
    post:
      operationId: bounceSend
      summary: End a queued send, and invoke its sender's bounce handler
      security: *admin
      parameters: &send
        - {name: id, in: path, required: true, schema: *text}
      requestBody: &signature
        required: true
        content:
          application/json:
            schema: {type: object, additionalProperties: false, properties: {by: *text, note: *text}}
      responses: &handled
        '200':
          description: Done, now or before
          content:
            application/json:
              schema:
                type: object
                required: [id, action]
                additionalProperties: false
                properties: {id: *text, action: {type: string, enum: [bounce, discard, retry]}}
        default: *problem
  /v1/sends/{id}/discard:
    post:
      operationId: discardSend
      summary: End a queued send, and tell no handler
      security: *admin
      parameters: *send
      requestBody: *signature
      responses: *handled
  /v1/sends/{id}/retry:
    post:
      operationId: retrySend
      summary: Run a parked send again now
      security: *admin
      parameters: *send
      requestBody: *signature
      responses: *handled
  /v1/timers:
    get:
      operationId: listTimers
      summary: List the delayed sends that are not yet due
      parameters:
        - $ref: '#/components/parameters/cursor'
        - $ref: '#/components/parameters/limit'
      responses:
        '200':
          description: A page
          content:
            application/json:
              schema:
                type: object
                required: [timers, next]
                additionalProperties: false
                properties:
                  timers:
                    type: array
                    items:
                      type: object
                      required: [due, from, to, handler, input]
                      additionalProperties: false
                      properties: {due: *text, from: *text, to: *text, handler: *text, input: {}}
                  next: *maybeText
        default: *problem
  /v1/audit:
    get:
      operationId: listAuditLog
      summary: List operators' changes, oldest first
      security: [{token: [feed]}]
      parameters:
        - {name: since, in: query, description: 'Without a cursor, start at this time', schema: {type: string, format: date-time}}
        - $ref: '#/components/parameters/cursor'
        - $ref: '#/components/parameters/limit'
      responses:
        '200':
          description: A page
          content:
            application/json:
              schema:
                type: object
                required: [records, next]
                additionalProperties: false
                properties:
                  records:
                    type: array
                    items:
                      type: object
                      required: [at, token, action, details]
                      additionalProperties: false
                      properties: {at: *text, token: *maybeText, action: *text, details: {type: object}}
                  next: *maybeText
        default: *problem
  /v1/handlers:
    get:
      operationId: listPausedHandlers
      summary: List the paused handlers
      responses: &pausedHandlers
        '200':
          description: Each as `type/handler`
          content:
            application/json:
              schema:
                type: object
                required: [paused]
                additionalProperties: false
                properties: {paused: {type: array, items: *text}}
        default: *problem
  /v1/handlers/{type}/{handler}/pause:
    post:
      operationId: pauseHandler
      summary: Hold back a handler's calls and sends
      security: *admin
      parameters: &pausable
        - {name: type, in: path, required: true, schema: *text}
        - {name: handler, in: path, required: true, schema: *text}
        - $ref: '#/components/parameters/revision'
      responses: *pausedHandlers
  /v1/handlers/{type}/{handler}/resume:
    post:
      operationId: resumeHandler
      summary: Let a paused handler run again
      security: *admin
      parameters: *pausable
      responses: *pausedHandlers
  /v1/sends/quota:
    get:
      operationId: getSendQuota
      summary: How much one shard may store for one handler, service or other shard
      responses: &sendQuota
        '200':
          description: The quota
          content:
            application/json:
              schema: &sendQuotaSetting
                type: object
                required: [bytes]
                additionalProperties: false
                properties:
                  bytes:
                    type: integer
                    minimum: 65536
                    maximum: 1099511627776
                    description: Each send counts in steps of 512 bytes. Sends that would add to half of it wait, and calls that would add to all of it get 429
        default: *problem
    post:
      operationId: setSendQuota
      summary: Change the quota of stored sends
      security: *admin
      parameters:
        - $ref: '#/components/parameters/revision'
      requestBody:
        required: true
        content:
          application/json:
            schema: *sendQuotaSetting
      responses: *sendQuota
  /v1/retention:
    get:
      operationId: getRetention
      summary: How long idempotency keys and history are kept
      responses: &retention
        '200':
          description: The policy
          content:
            application/json:
              schema:
                type: object
                required: [keep_keys_s, erase_within_s, refuse_undated_keys, archive, keep_history_s, keep_history_on_disk_s, keep_archive_s]
                additionalProperties: false
                patternProperties:
                  ^undated_keys_in_doubt$:
                    const: true
                    description: After a restore or a forced recovery, a new undated key gets 503 until `refuse_undated_keys` is set to false
                  ^warning$:
                    type: string
                    description: This request has turned the archive off, and no keeper could mark it as given up
                properties: &retentionSettings
                  keep_keys_s:
                    type: integer
                    description: A dated key is kept for this many seconds after its date, and then gets 410 `key_expired`
                  erase_within_s: {type: integer, description: A deleted entity's data is out of the keepers' files after this many seconds}
                  refuse_undated_keys: {type: boolean, description: Whether a new undated key gets 400}
                  archive: {type: boolean, description: Whether effects wait for an archive. A keeper that has one turns this on}
                  keep_history_s: {type: integer, description: A commit is deleted after this many seconds. 0 keeps it for ever}
                  keep_history_on_disk_s: {type: integer, description: 'A commit moves to the archive, if there is one, after this many seconds'}
                  keep_archive_s: {type: integer, description: The archive can be restored to any time in the last so many seconds. 0 is for ever}
                  archive_id: {type: [integer, 'null'], description: Names the object by which keepers know the archive. They set it when the archive begins}
        default: *problem
    post:
      operationId: setRetention
      summary: Change how long idempotency keys and history are kept. A setting that is left out keeps its value
      security: *admin
      parameters:
        - $ref: '#/components/parameters/revision'
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, additionalProperties: false, properties: *retentionSettings}
      responses: *retention
  /v1/revision:
    get:
      operationId: getRevision
      summary: The revision to give with a change, so that it cannot undo a later one
      security: *admin
      responses:
        '200':
          description: The revision
          content:
            application/json:
              schema:
                type: object
                required: [revision]
                properties:
                  revision: {type: integer}
        default: *problem
  /v1/services:
    get:
      operationId: listServices
      summary: What operators have said about outside services
      responses:
        '200':
          description: The policies, by service
          content:
            application/json:
              schema:
                type: object
                required: [services]
                properties:
                  services: {type: object, additionalProperties: {$ref: '#/components/schemas/Service'}}
        default: *problem
  /v1/services/{name}:
    post:
      operationId: setService
      summary: Pause or resume a service, or declare that it deduplicates. Absent fields stay
      security: *admin
      parameters:
        - &name {name: name, in: path, required: true, schema: *text}
        - $ref: '#/components/parameters/revision'
      requestBody:
        required: true
        content: &service {application/json: {schema: {$ref: '#/components/schemas/Service'}}}
      responses:
        '200': {description: The policy, content: *service}
        default: *problem

  /v1/divergences:
    get:
      operationId: listDivergences
      summary: The newest divergence reports
      parameters:
        - {name: blamed, in: query, description: Only those that blame this node, schema: *text}
        - $ref: '#/components/parameters/limit'
      responses:
        '200':
          description: The reports, and the keepers whose reports are missing
          content:
            application/json:
              schema:
                type: object
                required: [divergences, unreachable]
                additionalProperties: false
                properties:
                  divergences: {type: array, items: {$ref: '#/components/schemas/Divergence'}}
                  unreachable: &names {type: array, items: *text}
        default: *problem
  /v1/divergences/{id}:
    get:
      operationId: getDivergence
      summary: One report
      parameters:
        - &id {name: id, in: path, required: true, schema: *text}
      responses:
        '200':
          description: The report
          content: {application/json: {schema: {$ref: '#/components/schemas/Divergence'}}}
        default: *problem
  /v1/divergences/{id}/replay:
    get:
      operationId: saveDivergence
      summary: The file that `twinrun replay` reads
      parameters: [*id]
      responses:
        '200': {description: The file, content: {application/octet-stream: {schema: {type: string, format: binary}}}}
        default: *problem
  /v1/machines:
    get:
      operationId: listMachines
      summary: How far each machine that runs workers is trusted
      responses: &machines
        '200':
          description: The machines
          content:
            application/json:
              schema:
                type: object
                required: [machines, alarm]
                additionalProperties: false
                properties:
                  machines: {type: array, items: {$ref: '#/components/schemas/Machine'}}
                  alarm: *maybeText
        default: *problem
  /v1/machines/{name}:
    get:
      operationId: getMachine
      summary: One machine, by its name or that of a worker on it
      parameters: [*name]
      responses: &machine
        '200':
          description: The machine
          content: {application/json: {schema: {$ref: '#/components/schemas/Machine'}}}
        default: *problem
  /v1/machines/{name}/quarantine:
    post:
      operationId: quarantine
      summary: Give a machine's workers no more work
      security: *admin
      parameters: [*name, {$ref: '#/components/parameters/revision'}]
      requestBody:
        required: true
        content: {application/json: {schema: {type: object, required: [note], additionalProperties: false, properties: {note: *text}}}}
      responses: *machine
  /v1/machines/{name}/release:
    post:
      operationId: release
      summary: End a quarantine, and start a probation
      security: *admin
      parameters: [*name, {$ref: '#/components/parameters/revision'}]
      responses: *machine
  /v1/alarm:
    delete:
      operationId: clearAlarm
      summary: End the alarm that is raised when too many machines look guilty
      security: *admin
      parameters: [{$ref: '#/components/parameters/revision'}]
      responses: *machines

  /v1/builds:
    get:
      operationId: listBuilds
      summary: The builds that workers have joined with
      responses: &builds
        '200':
          description: The builds
          content:
            application/json:
              schema:
                type: object
                required: [builds]
                properties: {builds: {type: array, items: {$ref: '#/components/schemas/Build'}}}
        default: *problem
  /v1/builds/{id}/activate:
    post:
      operationId: activateBuild
      summary: Make a build run every entity
      security: *admin
      parameters: [*id, {$ref: '#/components/parameters/revision'}, {$ref: '#/components/parameters/force'}]
      responses: *builds
  /v1/builds/{id}/try:
    post:
      operationId: tryBuild
      summary: Make a build run a share of the entities
      security: *admin
      parameters: [*id, {$ref: '#/components/parameters/revision'}, {$ref: '#/components/parameters/force'}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [percent]
              additionalProperties: false
              properties: {percent: {type: integer, minimum: 1, maximum: 100}}
      responses: *builds
  /v1/builds/{id}/rollback:
    post:
      operationId: rollBackBuild
      summary: End this build's trial or, if it is active, return to the one before
      security: *admin
      parameters: [*id, {$ref: '#/components/parameters/revision'}, {$ref: '#/components/parameters/force'}]
      responses: *builds

  /v1/faults:
    get:
      operationId: listFaults
      summary: The injected faults, one entry for each node. Needs --allow-faults
      security: *admin
      responses:
        '200':
          description: The faults
          content:
            application/json:
              schema:
                type: object
                required: [faults, unreachable]
                properties:
                  faults: {type: array, items: {$ref: '#/components/schemas/Fault', required: [fired]}}
                  unreachable: *names
        default: *problem
    post:
      operationId: injectFault
      summary: Inject a fault. Needs --allow-faults
      security: *admin
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/Fault'}}}
      responses: &reach
        '200':
          description: The nodes that acknowledged, and those that did not
          content:
            application/json:
              schema:
                type: object
                required: [nodes, unreachable]
                properties: {nodes: *names, unreachable: *names}
        default: *problem
    delete:
      operationId: clearFaults
      summary: Clear every fault. Needs --allow-faults
      security: *admin
      responses: *reach

  /v1/openapi.json:
    get:
      operationId: openapi
      summary: This document, with an operation for each public handler of the active build
      responses:
        '200': {description: An OpenAPI 3.1 document, content: {application/json: {schema: {type: object}}}}
        default: *problem
  /metrics:
    get:
      operationId: metrics
      summary: This keeper's metrics
      security: [{token: [metrics]}]
      responses:
        '200': {description: Prometheus text, content: {text/plain: {schema: *text}}}
        default: *problem
  /dashboard:
    get:
      operationId: dashboard
      summary: The dashboard, which asks for a token
      security: []
      responses:
        '200': {description: The page, content: {text/html: {schema: *text}}}
        default: *problem
  /healthz:
    get:
      operationId: health
      summary: Whether this keeper is ready
      security: []
      responses:
        '200':
          description: Ready
          content: {application/json: {schema: {type: object, required: [status], properties: {status: {type: string, enum: [ready]}, disk: {type: string, description: Present if its volume has no serial number}}}}}
        default: *problem
  /healthz/voting:
    get:
      operationId: healthVoting
      summary: Whether this keeper has its vote in all its shards, and one of them serves
      security: []
      responses:
        '200':
          description: Voting
          content: {application/json: {schema: {type: object, required: [status], properties: {status: {type: string, enum: [voting]}, disk: {type: string, description: Present if its volume has no serial number}}}}}
        default: *problem
  /healthz/serving:
    get:
      operationId: healthServing
      summary: Whether this keeper should be sent calls
      security: []
      responses:
        '200':
          description: Serving
          content: {application/json: {schema: {type: object, required: [status], properties: {status: {type: string, enum: [serving]}, disk: {type: string, description: Present if its volume has no serial number}}}}}
        default: *problem

components:
  securitySchemes:
    token: {type: http, scheme: bearer, description: 'Every scope includes metrics, invoke, feed and delete each include read, and admin includes all. A token that is limited to handlers gets 403 for anything but those handlers, their keys, and this document'}
  parameters:
    type: {name: type, in: path, required: true, schema: {$ref: '#/components/schemas/Identifier'}}
    key: {name: key, in: path, required: true, schema: {$ref: '#/components/schemas/Key'}}
    prefer: {name: Prefer, in: header, description: 'wait=SECONDS: 10 by default, 300 at most', schema: *text}
    cursor: {name: cursor, in: query, description: The `next` of the page before, schema: *text}
    since: {name: since, in: query, description: 'Without a cursor, start at this RFC 3339 time, or `now`', schema: *text}
    entityType: {name: type, in: query, description: Only the entities of this type, schema: {$ref: '#/components/schemas/Identifier'}}
    part: {name: part, in: query, description: 'Only this part of the entities, from 1/N to N/N with N at most 1024. A cursor keeps its part, and refuses another', example: 3/16, schema: {type: string, pattern: '^[0-9]+/[0-9]+$'}}
    revision: {name: revision, in: query, required: true, description: 'Refuse the change if its subject has changed after this revision', schema: {type: integer, minimum: 0}}
    force: {name: force, in: query, description: Go ahead even if a build cannot read what it takes over. The audit log says so, schema: {type: boolean, default: false}}
    limit: {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 100}}
  responses:
    Problem:
      description: A problem
      content: {application/problem+json: {schema: {$ref: '#/components/schemas/Problem'}}}
  schemas:
    Identifier: {type: string, pattern: '^[A-Za-z0-9_.-]{1,64}$'}
    Key: {type: string, minLength: 1, description: At most 256 bytes of UTF-8 without control characters}
    EffectKey: {type: string, pattern: '^[0-9a-f]{36}$'}
    EffectState: {type: string, enum: [pending, unknown, orphaned, conflict, settled]}
    Problem:
      type: object
      required: [type, title, status, code, detail]
      additionalProperties: false
      properties:
        type: *text
        title: *text
        status: &count {type: integer, minimum: 0}
        detail: {type: string, minLength: 1}
        code:
          type: string
          enum: [bounced, cancelled, declined, diverged, handler_failed, key_reused, bad_request, unauthorized, forbidden,
                 not_found, unknown_type, unknown_handler, unknown_name, method_not_allowed, conflict, too_large,
                 overloaded, unavailable, cursor_expired, key_expired, precondition_failed, request_timeout, unsupported_encoding,
                 entity_deleted, reply_erased]
        committed: {type: boolean, description: With reply_erased}
        reason: {type: string, description: With declined}
        attempts: {type: integer, description: With diverged and bounced}
        crews: {type: array, items: *names, description: With diverged}
        effects:
          description: With diverged and handler_failed, and with declined if there are any. Inline effects that may have happened
          type: array
          items: {$ref: '#/components/schemas/EffectKey'}
        allow: {type: string, description: With method_not_allowed}
        result: {description: "With bounced, as are `version`, `copies` and `sends`. What the handler returned"}
        version: &version {type: integer, minimum: 1}
        copies: &copies {type: array, items: *text, minItems: 2, maxItems: 3, uniqueItems: true}
        sends: {type: string, enum: [bounced]}
        bounced:
          description: With bounced. The sends that ended without a commit. `index` counts the handler's undelayed sends from 0.
          type: array
          items:
            type: object
            required: [index, to, handler, reason]
            additionalProperties: false
            properties:
              index: {type: integer, minimum: 0}
              to: &optional_text {type: [string, 'null']}
              handler: *optional_text
              reason: *text
    Committed:
      type: object
      required: [result, version, copies, attempts]
      additionalProperties: false
      properties:
        result: {}
        version: *version
        copies: *copies
        attempts: {type: integer, minimum: 1}
        sends: {type: string, enum: [pending]}
    BatchCall:
      type: object
      required: [method, path]
      additionalProperties: false
      properties:
        method: {type: string, enum: [GET, POST]}
        path: {type: string, description: 'As in a request line, with any query string'}
        key: {$ref: '#/components/schemas/Key', description: The idempotency key of an invocation}
        body: {description: The request's body}
        body_text: {type: string, description: 'In place of `body`, its JSON as text'}
        wait: {type: number, minimum: 0, description: Seconds. It overrides the batch's `Prefer`}
        traceparent: {type: string, description: It overrides the batch's}
    BatchAnswer:
      type: object
      required: [line, status, answer, digest]
      additionalProperties: false
      properties:
        line: {type: integer, minimum: 1, description: The number of the call's line}
        status: {type: integer, description: The status that the call would have got alone}
        answer: {type: object, description: The body that it would have got}
        digest:
          type: string
          description: Over the batch's `Twinrun-Request-Digest`, a newline, and this line's text before `,"digest"`
    Commits:
      type: object
      required: [commits, next, more]
      properties:
        more: {type: boolean, description: Whether `next` may have commits already}
        missing_through: {type: integer, description: 'If the page reaches the start of a history that is cut, the last version that it lacks'}
        next: {type: [string, 'null']}
        commits:
          type: array
          items:
            type: object
            required: [entity, version, at, handler, origin, idempotency_key, token, events]
            properties:
              entity: {type: string}
              version: {type: integer}
              at: {type: string, format: date-time}
              handler: {type: string}
              origin: {type: [string, 'null'], description: The entity on which a client began the invocation that led to it}
              token: {type: [string, 'null'], description: 'The token that the client showed, as its name and the first digits of its SHA-256, such as `checkout:3fa9c1`'}
              idempotency_key: {type: [string, 'null'], description: Of that invocation}
              events: {type: array, items: {}}
              deleted: {type: boolean, enum: [true], description: It deleted its entity}
              erased: {type: boolean, enum: [true], description: 'Its entity is deleted, and it has lost its events, its origin and its key'}
    Queried:
      type: object
      required: [result, version]
      additionalProperties: false
      properties:
        result: {}
        version: {type: integer, minimum: 0, description: 'Of the state that it saw, or 0 if the entity was never written'}
    State:
      type: object
      required: [version, schema, state]
      additionalProperties: false
      properties:
        version: *version
        schema: {type: integer, minimum: 0, description: The schema that the state was written in. A read does not migrate it}
        state: {}
    Placement:
      type: object
      required: [shard, leader, replicas]
      additionalProperties: false
      properties: {shard: *count, leader: *maybeText, replicas: *names}
    Cluster:
      type: object
      required: [copies, nodes, counters, latency, hot, shards, recovering, warnings]
      additionalProperties: false
      properties:
        served_by: {type: string, description: The keeper that answered}
        copies: {type: integer, enum: [2, 3]}
        nodes:
          type: array
          items:
            type: object
            required: [name, role, state, machine]
            properties:
              name: *text
              role: {type: string, enum: [keeper, worker]}
              state: {type: string, enum: [up, slow, recovering, quarantined, down]}
              machine: *text
              zone: *text
              disk_full_in_days: {type: number, description: "At the rate of the last hours, if a keeper's disk has been filling"}
              disk_grows_by: {type: string, enum: [history, undated_keys, dated_keys, states, timers_and_indexes, open_work], description: The kind of data that has grown fastest on it}
              build: *text
              counters: {type: object, description: "A keeper's own, since its process started", additionalProperties: *count}
              answers: {type: object, description: "How often that process has answered an invocation with each HTTP status. A Rust client counts as 401 for each connection with an unknown token, and as 403 for each forbidden invocation", additionalProperties: *count}
              disk: {type: string, description: "Why a keeper has not opened its disk, or that its volume has no serial number"}
              effects_answered: {type: object, description: "By service, since the keeper's process started", additionalProperties: *count}
              effects_failed: {type: object, description: "Attempts that ended with no decision, by service", additionalProperties: *count}
              sync_ms: {type: integer, description: "How long the latest sync of a keeper's log took"}
        last_error:
          description: The latest invocation that failed, was put off or was refused
          type: [object, 'null']
          properties: {at: {type: string, format: date-time}, handler: *text, message: *text}
        counters:
          type: object
          required: [committed, divergences, retries, abandoned, rejected]
          additionalProperties: *count
        latency:
          type: object
          description: The last bucket holds all that is slower than the last bound
          properties: {bounds_us: &counts {type: array, items: *count}, buckets: *counts, sum_us: *count}
        effects:
          type: object
          description: Effects that have no answer yet, by service
          additionalProperties:
            type: object
            required: [in_flight, waiting]
            properties:
              in_flight: *count
              waiting:
                type: object
                description: 'By reason: paused, no_worker, circuit_open, service_busy, ramp_up, limit, backoff or archive'
                additionalProperties: *count
        hot: {type: array, items: {type: object, properties: {entity: *text, shard: *count, per_s: {type: number}}}}
        shards:
          description: Shard 65535 is the directory. `spare_replicas` is how many more of a shard's keepers may fail at once before it stops
          type: array
          items: {type: object, properties: {shard: *count, leader: *maybeText, replicas: *names, spare_replicas: *count, term: *count, open: *count, per_s: {type: number}}}
        recovering: {type: array, items: {type: object, properties: {keeper: *text, shard: *count, waits_for: *text}}}
        archive:
          description: Absent if the cluster has no archive
          type: object
          properties:
            restorable_to: *maybeText
            behind_s: {type: [integer, 'null']}
            restore:
              description: What a restore of that cut must read, and the size of the log at which the next base begins
              type: [object, 'null']
              properties: {base_bytes: {type: integer}, log_bytes: {type: integer}, next_base_at_log_bytes: {type: integer}}
            keeps_versions: {type: boolean, description: Whether the bucket keeps the objects that expire}
        warnings: *names
    Effect:
      type: object
      required: [key, entity, idempotency_key, state, service, inline, issued, detail]
      additionalProperties: false
      properties:
        key: {$ref: '#/components/schemas/EffectKey'}
        entity: *text
        idempotency_key: *maybeText
        state: {$ref: '#/components/schemas/EffectState'}
        service: *text
        inline: *flag
        issued: &time {type: string, format: date-time}
        claimed_by: *maybeText
        detail: *text
        memo: {}
        request: {type: string, description: What is sent to the service. Lists leave it out}
        settlement:
          type: [object, 'null']
          properties: &settlement {performed: *flag, by: *text, note: *text, at: *time}
        first_settlement:
          description: The one that `settlement` replaced when the effect was closed. Lists leave it out
          type: object
          properties: *settlement
    Send:
      type: object
      required: [id, from, to, handler, state, reason, since]
      additionalProperties: false
      properties:
        id: *text
        from: *optional_text
        to: *optional_text
        handler: *optional_text
        input: {}
        state: {type: string, enum: [parked, lost, bounced, discarded, retried]}
        by: *text
        note: *text
        reason: *text
        since: *time
        mark: {type: string, description: Only on a send that may have paid. Its bounce needs this word in the note}
    Service:
      type: object
      additionalProperties: false
      properties:
        paused: *flag
        deduplicates_for_s: {type: [integer, 'null'], minimum: 0}
        max_per_s: {type: [integer, 'null'], minimum: 1, description: For the whole cluster. Left out of answers if there is no limit}
        max_in_flight: {type: [integer, 'null'], minimum: 1, description: For the whole cluster. Left out of answers if there is no limit}
    Divergence:
      type: object
      required: [id, at, entity, handler, crew, cause, finding, advice]
      additionalProperties: false
      properties:
        id: *text
        at: *time
        entity: *text
        handler: *text
        idempotency_key: *maybeText
        build: *text
        crew: *names
        field: &difference
          type: [object, 'null']
          properties:
            place: *text
            values: {type: array, items: {type: object, properties: {worker: *text, value: *text}}}
        call: *difference
        cause: {type: string, enum: [pending, machine, nondeterministic, keeper, deployment, undecided, forbidden_call]}
        blamed: *maybeText
        finding: *text
        advice: *text
        similar: *count
    Machine:
      type: object
      required: [name, workers, trust, strikes]
      additionalProperties: false
      properties:
        name: *text
        workers: *names
        trust: {type: string, enum: [trusted, quarantined, probation]}
        since: *maybeText
        until: *maybeText
        note: *maybeText
        strikes: {type: array, items: {type: object, properties: {at: *time, worker: *text, handler: *text}}}
    Build:
      type: object
      required: [id, state, percent, workers, registered]
      additionalProperties: false
      properties:
        id: *text
        state: {type: string, enum: [active, trial, previous, registered]}
        percent: *count
        workers: *count
        registered: *time
    Fault:
      type: object
      required: [node, kind]
      additionalProperties: false
      properties:
        node: {type: string, description: "A node's name, `workers` or `keepers`"}
        kind:
          type: string
          enum: [flip_read, flip_write, flip_call, wrong_result, flip_effect, flip_outcome, flip_late,
                 stall, flip_state, stale_state, forget_id, flip_entry, false_match, flip_reply, misjudge_log,
                 slow_disk, failed_sync, clock_skew, cut, flip_shared]
        rate: {type: number, minimum: 0, maximum: 1, default: 1}
        count: *count
        entity: *text
        ms: {type: integer, description: 'Needed by stall, slow_disk and clock_skew'}
        peers: *names
        pattern: {type: string, enum: [bit, mask, zero], default: bit}
        fired: {type: integer, readOnly: true}
