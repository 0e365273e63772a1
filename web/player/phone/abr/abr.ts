// Chooses a segment's rung, as in abr.go.
import { ALL_SLICES, BEARABLE, BRIEF_STALL, IN_GOOD_TIME, type Speed } from "../../generated";
import { type Cadence, type Slices, partTimeOf, usualBytes, without } from "../../media";
import { type Duration, type Kbps, type Rung, bytesIn, div, stretch, timeFor } from "../../plan";
import type { Weight } from "./weight";

export interface Situation {
  ladder: Kbps[];
  cadence: Cadence;
  weight: Weight;
  speed: Speed;
  room: Rung;
  floor: Rung;
  settled: boolean;
  tight: boolean;
  paths: Kbps;
  peak: Kbps;
  granted: Kbps;
  sure: Kbps;
  most: Kbps;
  left: Kbps;
  burst: number;
  inHand: Duration;
  aim: Duration;
  extra: Duration;
  stalled: Duration;
  lead: Duration;
  skip: Duration;
  parts: number;
  late: boolean;
  rescued: boolean;
  slack: Duration;
  pressed: boolean;
  begun?: Begun;
}

interface Begun {
  rung: Rung;
  have?: Slices[];
}

export function chooseRung(s: Situation): Rung {
  if (s.begun && s.left > 0 && s.inHand < div(2 * s.aim, 3)) {
    let { room } = s;
    while (room > 0 && s.weight.of(Math.ceil(s.ladder[room] / 2 ** s.speed)) > s.left) room--;
    s = { ...s, room, floor: Math.min(s.floor, room), sure: Math.min(s.sure, s.left), most: Math.min(s.most, s.left) };
  }
  const heavy = s.weight.of(s.ladder[s.floor]) > s.ladder[Math.min(s.floor + 1, s.ladder.length - 1)];
  if (s.tight && s.floor > s.room && s.inHand < div(3 * s.aim, 4) && heavy) s = { ...s, floor: s.floor - 1 };
  let rung = Math.max(s.room, s.floor);
  while (rung > s.floor ? !safe(s, rung) : rung > 0 && !possible(s, rung)) rung--;
  return s.begun && (rung >= s.begun.rung || !worthBeginning(s, s.begun, rung)) ? s.begun.rung : rung;
}

function safe(s: Situation, rung: Rung): boolean {
  const usual = (index: number) => usualBytes(s.cadence, s.ladder[rung], index, ALL_SLICES);
  if (s.inHand === 0)
    return usual(0) + div(s.skip, partTimeOf(s.cadence)) * usual(1) <= s.burst && (!s.speed || s.stalled < BRIEF_STALL);
  if (!s.settled && (s.burst === 0 || (s.inHand < div(s.aim, 3) && s.rescued) || rushes(s, rung))) return false;
  const { lead, left } = forecast(s, { rung }, s.sure);
  return lead <= s.inHand && left >= div(2 * s.aim, 3);
}

const rushes = ({ inHand, slack, aim }: Situation, rung: Rung) =>
  (rung > 1 && inHand < div(aim, 3) && slack < div(2 * aim, 3)) ||
  (rung > 2 && inHand < div(2 * aim, 3) && slack < div(5 * aim, 6));

function possible(s: Situation, rung: Rung): boolean {
  const length = s.parts * partTimeOf(s.cadence);
  const bytes = bytesIn(s.weight.of(s.ladder[rung]), length);
  const leaves = (rate: Kbps, least: Duration) =>
    s.inHand + stretch(s.speed, length) - timeFor(rate, bytes) >= Math.min(s.inHand, least);
  if (!leaves(s.peak < div(7 * s.granted, 8) ? div(7 * s.peak, 8) : s.peak, div(s.aim - s.extra, 2))) return false;
  return (
    rung <= s.room ||
    (s.stalled < BEARABLE && leaves(div(11 * s.granted, 10), rung < s.floor ? 2 * BRIEF_STALL : -BRIEF_STALL))
  );
}

function worthBeginning(s: Situation, begun: Begun, rung: Rung): boolean {
  if (forecast(s, begun, s.most).lead > Math.max(s.lead, forecast(s, { rung }, s.most).lead) + BEARABLE) return true;
  const [goingOn, afresh, whole] = [begun, { rung }, { rung: begun.rung }].map((b) => forecast(s, b, div(s.paths, 2)));
  const risky = begun.have?.[0] === ALL_SLICES && afresh.lead > s.lead - IN_GOOD_TIME;
  if (risky && forecast(s, begun, div(3 * s.paths, 4)).lead <= s.lead) return false;
  const [saved, thrown] = [goingOn.bytes - afresh.bytes, whole.bytes - goingOn.bytes];
  return (
    s.late &&
    saved > 0 &&
    (thrown === 0 || (s.pressed && thrown <= saved) || s.inHand === 0) &&
    afresh.lead <= Math.max(s.lead - IN_GOOD_TIME, goingOn.lead)
  );
}

function forecast(s: Situation, { rung, have }: Begun, rate: Kbps): { bytes: number; lead: Duration; left: Duration } {
  let [bytes, lead, plays] = [0, 0, 0];
  for (let i = 0; i < s.parts; i++) {
    bytes += s.weight.bytes(s.cadence, s.ladder[rung], i, without(ALL_SLICES, have?.[i] ?? 0));
    [lead, plays] = [Math.max(lead, timeFor(rate, bytes) - plays), plays + stretch(s.speed, partTimeOf(s.cadence))];
  }
  return { bytes, lead, left: s.inHand + plays - timeFor(rate, bytes) };
}
