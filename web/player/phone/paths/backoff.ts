// How long the phone's dials have lately been queued, as in backoff.go.
import { ANSWER_WITHIN, DIAL_ROUND_TRIPS, MOST_BACKOFF, Stage, WARY_FOR } from "../../generated";
import { type Duration, div } from "../../plan";
import type { Clock } from "../clock";
import type { Dialer } from "./dial";

export class Backoff {
  private queued: Duration = 0;
  private until: Duration = 0;

  at(now: Duration): Duration {
    return now >= this.until ? 0 : this.queued;
  }

  note(now: Duration, d: Dialer): void {
    const queued = now - d.dialAt - DIAL_ROUND_TRIPS * d.roundTrip;
    this.queued = div(this.at(now), 2);
    if (d.roundTrip > 0 && queued > ANSWER_WITHIN)
      [this.queued, this.until] = [Math.min(Math.max(queued, this.queued), MOST_BACKOFF), now + WARY_FOR];
  }

  giveUp(c: Clock, d: Dialer, dead: boolean): boolean {
    if (d.stage === Stage.Handshaking && c.reached(d.giveUpAt())) this.note(c.now, d);
    return d.giveUp(c, dead);
  }
}
