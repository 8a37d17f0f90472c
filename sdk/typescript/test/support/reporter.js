/** Node's `spec` reporter, without the errors of the tests that are expected to fail, which would hide a real one. */

import { Readable } from "node:stream";
import { spec } from "node:test/reporters";

async function* omitExpectedErrors(events) {
  for await (const event of events) {
    if (event.type !== "test:fail" || !event.data.todo) yield event;
    else {
      const { details, todo, ...data } = event.data;
      const summary = { todo: `${todo}, failed as expected`, details: { duration_ms: details.duration_ms } };
      yield { type: "test:pass", data: { ...data, ...summary } };
    }
  }
}

export default async function* report(events) {
  yield* Readable.from(omitExpectedErrors(events)).compose(new spec());
}
