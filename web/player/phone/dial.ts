import { type Duration, MILLISECOND, SECOND, div } from "../plan";
import { type FromPhone, type Message, VERSION } from "../proto";
import { shown } from "../seal";
import { Path, Stage } from "./path";
import { State, sendWatch, watchFor } from "./state";

const CONNECT_WITHIN = 400 * MILLISECOND;
const BLIND_CONNECT_WITHIN = 4 * SECOND;
const GREET_WITHIN = 8 * SECOND;
const FIRST_PAUSE = 50 * MILLISECOND;
const LONGEST_PAUSE = 200 * MILLISECOND;
const REJECTED_PAUSE = 3 * SECOND;
const STABLE_AFTER = 3 * SECOND;

export function accepted(_: State, a: Path): void {
  if (a.stage === Stage.Connecting) [a.stage, a.stageEnds] = [Stage.Handshaking, a.dialled + GREET_WITHIN];
}

export function greeting(p: State, a?: Path): FromPhone[] {
  const hello: FromPhone = { type: "hello", version: VERSION, ticket: shown(p.config.ticket), stamp: p.now };
  if (!a) return [hello];
  a.greeted = p.now;
  return [hello, ...watchFor(p, a)];
}

export function lost(p: State, a: Path): void {
  if (a.stage !== Stage.Idle) backOff(p, a);
}

export function rejected(p: State, a: Path): void {
  if (a.stage !== Stage.Idle) dialAfter(p, a, REJECTED_PAUSE);
}

export function welcomed(p: State, a: Path, m: Message<"welcome">): void {
  if (a.stage === Stage.Idle || a.connected || m.link !== a.link || m.ladder.length === 0) return hangUp(p, a);
  a.connect(p.now, m.ladder);
  a.rtt = div(p.now - a.greeted, p.config.blindDial ? 3 : 1);
  sendWatch(p, a);
}

export function keepConnected(p: State, a: Path): void {
  if (a.connected) {
    if (p.now < a.hangupAt()) return;
    hangUp(p, a);
  } else if (a.stage !== Stage.Idle && p.now >= a.stageEnds) {
    const unanswered = a.stage === Stage.Connecting;
    hangUp(p, a);
    if (unanswered) a.stageEnds = p.now;
  }
  if (a.stage === Stage.Idle && p.now >= a.stageEnds) {
    [a.stage, a.dialled] = [Stage.Connecting, p.now];
    a.stageEnds = p.now + (p.config.blindDial ? BLIND_CONNECT_WITHIN : CONNECT_WITHIN);
    p.out.dials.push(a.link);
  }
  p.wakeAt(a.stageEnds);
}

export function hangUp(p: State, a: Path): void {
  if (a.stage === Stage.Idle) return;
  p.out.hangups.push(a.link);
  backOff(p, a);
}

function backOff(p: State, a: Path): void {
  dialAfter(p, a, p.now > a.dialled + STABLE_AFTER ? FIRST_PAUSE : Math.max(a.pause, FIRST_PAUSE));
}

function dialAfter(p: State, a: Path, pause: Duration): void {
  a.stage = Stage.Idle;
  a.stageEnds = p.now + div(pause, 2) + div(pause * (random(p) >>> 22), 1 << 10);
  a.pause = Math.min(2 * pause, LONGEST_PAUSE);
  if (a.opening?.id) a.opening = undefined;
}

function random(p: State): number {
  p.seed = (p.seed + 0x9e3779b9) >>> 0;
  let x = Math.imul(p.seed ^ (p.seed >>> 16), 0x85ebca6b);
  x = Math.imul(x ^ (x >>> 13), 0xc2b2ae35);
  return (x ^ (x >>> 16)) >>> 0;
}
