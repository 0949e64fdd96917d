// The types of handlers, taken from the `paths` that openapi-typescript makes of `/v1/openapi.json`.

import type { CallOptions, InvokeOptions } from './client.js';
import type { Invocation } from './operations.js';
import type { Committed, Exact, Queried } from './results.js';

interface Json<Body> {
  content: { 'application/json': Body };
}

interface Endpoint<Input, Result> {
  post: { requestBody: Json<Input>; responses: { 200: Json<{ result: Result }> } };
}

type Path<Type extends string, Handler extends string> = `/v1/entities/${Type}/{key}/${Handler}`;
type At<Paths, Type extends string, Handler extends string> = Paths[Path<Type, Handler> & keyof Paths];

type Handlers<Names, Type extends string> = Names extends Path<Type, infer Handler> ? Exclude<Handler, `queries/${string}`> : never;
type Queries<Names, Type extends string> = Names extends Path<Type, `queries/${infer Name}`> ? Name : never;
type TypeOf<Entity extends string> = Entity extends `${infer Type}/${string}` ? Type : never;
type InputOf<It> = It extends Endpoint<infer Input, unknown> ? Exact<Input> : never;
type ResultOf<It> = It extends Endpoint<unknown, infer Result> ? Exact<Result> : never;
type QueryResultOf<It> = It extends { get: { responses: { 200: Json<{ result: infer Result }> } } } ? Exact<Result> : never;

/** A client whose `invoke` and `query` take only the handlers in `Paths`, each with its own types. */
export interface TypedClient<Paths> {
  invoke<Entity extends `${string}/${string}`, Handler extends Handlers<keyof Paths, TypeOf<Entity>>>(
    entity: Entity,
    handler: Handler,
    body: InputOf<At<Paths, TypeOf<Entity>, Handler>>,
    options: InvokeOptions,
  ): Promise<Committed<ResultOf<At<Paths, TypeOf<Entity>, Handler>>>>;
  /** openapi-typescript gives no type to JSON in a URL, so only the cluster checks `input`. */
  query<Entity extends `${string}/${string}`, Name extends Queries<keyof Paths, TypeOf<Entity>>>(
    entity: Entity,
    name: Name,
    input: unknown,
    options?: CallOptions,
  ): Promise<Queried<QueryResultOf<At<Paths, TypeOf<Entity>, `queries/${Name}`>>>>;
  prepare<Entity extends `${string}/${string}`, Handler extends Handlers<keyof Paths, TypeOf<Entity>>>(
    entity: Entity,
    handler: Handler,
    body: InputOf<At<Paths, TypeOf<Entity>, Handler>>,
    options: Pick<InvokeOptions, 'key'>,
  ): Invocation;
}
