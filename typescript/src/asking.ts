/** The tries of one question. One that has run out of patience stays open, since its answer may only be slow. */

import { type ClientUnaryCall, connectivityState, type MethodDefinition } from "@grpc/grpc-js";
import type { Connection } from "./connection.js";
import { Countdown } from "./time.js";

export class Asking<Request, Answer> {
  readonly #calls = new Set<ClientUnaryCall>();
  #answer: Answer | undefined;
  #answerLatest: ((answer: Answer) => void) | undefined;

  constructor(
    private readonly method: MethodDefinition<Request, Answer>,
    private readonly request: Request,
    private patienceMs: number,
  ) {}

  readonly cancel = (): void => {
    for (const call of this.#calls) call.cancel();
  };

  /** Gives the next answer to any try, or the failure of this one. */
  async on(connection: Connection, leftMs: number): Promise<Answer> {
    const answer = this.#answer ?? (await this.#ask(connection, Math.min(this.patienceMs, leftMs)));
    this.#answer = undefined;
    return answer;
  }

  #ask(connection: Connection, ms: number): Promise<Answer> {
    return new Promise((resolve, reject) => {
      const { path, requestSerialize, responseDeserialize } = this.method;
      const { client } = connection;
      const isReady = (): boolean => client.getChannel().getConnectivityState(false) === connectivityState.READY;
      const wasReady = isReady();
      const call = client.makeUnaryRequest(
        path,
        requestSerialize,
        responseDeserialize,
        this.request,
        (status, answer) => {
          limit.stop();
          this.#calls.delete(call);
          if (!status) this.#answerLatest?.((this.#answer = answer as Answer));
          else if (!hasRunOut) connection.diagnose(status).then(reject, reject);
        },
      );
      let hasRunOut = false;
      const limit = new Countdown(ms, () => {
        // Only a new connection shows that the answer is slow. In a cut, the dials must stay frequent.
        if (isReady() && !wasReady) this.patienceMs *= 2;
        hasRunOut = true;
        reject(connection.silence());
      });
      this.#answerLatest = resolve;
      this.#calls.add(connection.track(call));
    });
  }
}
