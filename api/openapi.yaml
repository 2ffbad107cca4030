openapi: 3.0.3
info:
  title: Lodestar key API
  version: "1"
  description: |
    Every gateway answers every key, and every cache node every key of its shard. A `fresh` reply is within the 2 s staleness bound.
    A request needs a credential, unless `clients.require_credentials` is false.
servers:
  - url: "{scheme}://{node}"
    variables:
      scheme: { default: http, enum: [http, https] }
      node: { default: "127.0.0.1:7401", description: The HTTP address of a cache node. }
security:
  - token: []
  - password: []
  - {}
paths:
  /v1/keys/{key}:
    parameters:
      - name: key
        in: path
        required: true
        description: 1 to 1,024 bytes of any value, percent-encoded. Encode `/` as `%2F`.
        schema: { type: string, minLength: 1 }
        example: "price:{42}"
    get: &read
      operationId: getKey
      summary: Read a key
      parameters:
        - &minVersion
          name: min_version
          in: query
          description: Return this version or a later one, fresh. A version that does not exist is a 400.
          schema: { $ref: "#/components/schemas/Version" }
        - $ref: "#/components/parameters/Strict"
        - $ref: "#/components/parameters/AllowStale"
        - { name: If-None-Match, in: header, description: ETags of earlier replies., schema: { type: string } }
      responses:
        "200":
          description: The value.
          headers: &readHeaders
            Lodestar-Version: &version { required: true, schema: { $ref: "#/components/schemas/Version" } }
            Lodestar-Node: &node { description: "The identity, NAME@HOST:RPC_PORT#INSTANCE, under which versions never fall.", schema: { type: string } }
            ETag: { required: true, description: An opaque tag of the version and the value., schema: { type: string, pattern: '^"[^"]+"$' } }
            Lodestar-State: { required: true, schema: { $ref: "#/components/schemas/State" } }
            Lodestar-Source: { required: true, schema: { $ref: "#/components/schemas/Source" } }
            Cache-Control: { required: true, schema: { type: string, enum: [no-cache] } }
          content: &value
            application/octet-stream:
              schema: { type: string, format: binary }
        "304": { description: The ETag matches `If-None-Match`., headers: *readHeaders }
        "404": { description: The key is absent at this version., headers: *readHeaders }
        "400": { $ref: "#/components/responses/Invalid" }
        "401": { $ref: "#/components/responses/Unauthenticated" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "414": { $ref: "#/components/responses/TooLarge" }
        "421": { $ref: "#/components/responses/WrongShard" }
        "503": { $ref: "#/components/responses/Refused" }
        default: { $ref: "#/components/responses/Other" }
    head:
      <<: *read
      operationId: headKey
      summary: Read a key's version and size
    put:
      operationId: setKey
      summary: Write a key through to the origin
      description: Keys do not expire. A request may have one of the two conditions.
      parameters:
        - $ref: "#/components/parameters/IfMatch"
        - { name: If-None-Match, in: header, description: "Write only if the key has no value (`*`), or none with one of up to 16 ETags.", schema: { type: string } }
      requestBody:
        description: The value, up to 1 MiB.
        content: *value
      responses:
        "200": &written
          description: The write is durable at this version.
          headers: { Lodestar-Version: *version, Lodestar-Node: *node }
        "400": { $ref: "#/components/responses/Invalid" }
        "401": { $ref: "#/components/responses/Unauthenticated" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "412": &unmet
          description: The key does not meet the condition, so nothing was written.
          content: { text/plain: { schema: { type: string } } }
        "413": { $ref: "#/components/responses/TooLarge" }
        "414": { $ref: "#/components/responses/TooLarge" }
        "421": { $ref: "#/components/responses/WrongShard" }
        "503": { $ref: "#/components/responses/Refused" }
        "504": { $ref: "#/components/responses/Unknown" }
        default: { $ref: "#/components/responses/Other" }
    delete:
      operationId: deleteKey
      summary: Delete a key at the origin
      parameters:
        - $ref: "#/components/parameters/IfMatch"
      responses:
        "200": *written
        "412": *unmet
        "400": { $ref: "#/components/responses/Invalid" }
        "401": { $ref: "#/components/responses/Unauthenticated" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "414": { $ref: "#/components/responses/TooLarge" }
        "421": { $ref: "#/components/responses/WrongShard" }
        "503": { $ref: "#/components/responses/Refused" }
        "504": { $ref: "#/components/responses/Unknown" }
        default: { $ref: "#/components/responses/Other" }
  /v1/batch:
    get:
      operationId: getBatch
      summary: Read the keys of a query of up to 16 KiB
      parameters:
        - { name: key, in: query, required: true, schema: { $ref: "#/components/schemas/Keys" } }
        - $ref: "#/components/parameters/Strict"
        - $ref: "#/components/parameters/AllowStale"
      responses:
        "200": { $ref: "#/components/responses/Batch" }
        "400": { $ref: "#/components/responses/Invalid" }
        "401": { $ref: "#/components/responses/Unauthenticated" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "503": { $ref: "#/components/responses/Refused" }
        default: { $ref: "#/components/responses/Other" }
    post:
      operationId: postBatch
      summary: Read the keys of a form of up to 1 MiB
      description: This writes nothing, and is safe to retry.
      requestBody:
        required: true
        content:
          application/x-www-form-urlencoded:
            schema:
              type: object
              required: [key]
              properties:
                key: { $ref: "#/components/schemas/Keys" }
                strict: { type: boolean }
                allow_stale: { type: boolean }
      responses:
        "200": { $ref: "#/components/responses/Batch" }
        "400": { $ref: "#/components/responses/Invalid" }
        "401": { $ref: "#/components/responses/Unauthenticated" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "413": { $ref: "#/components/responses/TooLarge" }
        "415": { $ref: "#/components/responses/Invalid" }
        "503": { $ref: "#/components/responses/Refused" }
        default: { $ref: "#/components/responses/Other" }
  /v1/lists/{key}:
    get:
      operationId: getList
      summary: Read a list and its children
      description: min_version applies only to the list. A list without children has no results.
      parameters:
        - { name: key, in: path, required: true, schema: { type: string, minLength: 1 }, example: "variants:{42}" }
        - *minVersion
        - $ref: "#/components/parameters/Strict"
        - $ref: "#/components/parameters/AllowStale"
      responses:
        "200":
          description: The list's version, and one result per child, with its key. They are not from one snapshot.
          headers: { Lodestar-Node: *node }
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [version, state, source, results]
                properties:
                  version: { $ref: "#/components/schemas/Version" }
                  state: { $ref: "#/components/schemas/State" }
                  source: { $ref: "#/components/schemas/Source" }
                  results: { type: array, maxItems: 4095, items: { $ref: "#/components/schemas/KeyResult" } }
        "400": { $ref: "#/components/responses/Invalid" }
        "401": { $ref: "#/components/responses/Unauthenticated" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "414": { $ref: "#/components/responses/TooLarge" }
        "421": { $ref: "#/components/responses/WrongShard" }
        "503": { $ref: "#/components/responses/Refused" }
        default: { $ref: "#/components/responses/Other" }
components:
  securitySchemes:
    token: { type: http, scheme: bearer }
    password: { type: http, scheme: basic }
  parameters:
    IfMatch:
      name: If-Match
      in: header
      description: Write only if the key has any value (`*`), or one with one of up to 16 ETags.
      schema: { type: string }
    Strict:
      name: strict
      in: query
      description: Return nothing older than a write that was acknowledged before this read.
      schema: { type: boolean, default: false }
    AllowStale:
      name: allow_stale
      in: query
      description: Accept a `stale` reply, in the families that allow one, when no fresh one can be had.
      schema: { type: boolean, default: false }
  schemas:
    Version:
      type: integer
      format: int64
      minimum: 0
      description: Rises with each write or delete of a key. A key that was never written is at 0 until its family has a gap.
    State: { type: string, enum: [fresh, stale] }
    Source: { type: string, enum: [local, peer, origin] }
    Keys: { type: array, minItems: 1, maxItems: 4096, items: { type: string, minLength: 1 } }
    KeyResult:
      oneOf:
        - $ref: "#/components/schemas/FoundKey"
        - $ref: "#/components/schemas/AbsentKey"
        - $ref: "#/components/schemas/FailedKey"
    FoundKey:
      type: object
      additionalProperties: false
      required: [status, version, state, source, value]
      properties:
        key: &childKey { type: string, description: Set only for the child of a list. }
        status: { type: integer, enum: [200] }
        version: { $ref: "#/components/schemas/Version" }
        state: { $ref: "#/components/schemas/State" }
        source: { $ref: "#/components/schemas/Source" }
        value: { type: string, format: byte }
    AbsentKey:
      type: object
      additionalProperties: false
      required: [status, version, state, source]
      properties:
        key: *childKey
        status: { type: integer, enum: [404] }
        version: { $ref: "#/components/schemas/Version" }
        state: { $ref: "#/components/schemas/State" }
        source: { $ref: "#/components/schemas/Source" }
    FailedKey:
      type: object
      additionalProperties: false
      required: [status, error]
      properties:
        key: *childKey
        status:
          type: integer
          enum: [400, 413, 421, 503]
          description: 400 if the origin rejects the key; 413 if the batch's values exceed 4 MiB with this one; 421 for a key outside the node's shard; 503 if the read was refused.
        retry_after_ms: { type: integer, minimum: 1 }
        error: { type: string }
  responses:
    Batch:
      description: One result per key, in request order. Keys are read independently, not from one snapshot.
      headers: { Lodestar-Node: *node }
      content:
        application/json:
          schema:
            type: object
            additionalProperties: false
            required: [results]
            properties:
              results: { type: array, items: { $ref: "#/components/schemas/KeyResult" } }
    Invalid:
      description: The request is invalid. The body names the cause.
      content: &text
        text/plain:
          schema: { type: string }
    Unauthenticated:
      description: The credential is missing or wrong.
      headers:
        WWW-Authenticate: { required: true, schema: { type: string } }
      content: *text
    Forbidden: { description: The credential's access level is too low., content: *text }
    TooLarge: { description: A limit is exceeded. The body names it and the size received., content: *text }
    Refused:
      description: Refused. A refused write was not applied.
      headers:
        Retry-After: { required: true, description: Whole seconds., schema: { type: integer, minimum: 1 } }
        Lodestar-Retry-After-Ms: { required: true, schema: { type: integer, minimum: 1 } }
      content: *text
    WrongShard: { description: "The key is outside this cache node's shard. Send it to a gateway.", content: *text }
    Unknown: { description: "The write may still apply, once, but not after the next write of this connection to its shard.", content: *text }
    Other: { description: 408 for a request that is too slow; 411 for an HTTP/1.0 body without Content-Length; 431 for headers over 16 KiB or 100 lines., content: *text }
