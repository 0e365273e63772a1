// Pauses a live viewing whose segments are published too shortly before they play. lead.go derives the rule.
import { MILLISECOND, SEGMENT_TIME, timeFor } from "../plan";
import { type Offer, live } from "./path";
import { SHORT_STALL, affordable, speed } from "./rung";
import { MARGIN, type Segment, State } from "./state";

const SHORT_LEAD = SEGMENT_TIME - 300 * MILLISECOND;
const SPARE_LEAD = 200 * MILLISECOND;

const hurried = (p: State, o: Offer): boolean => live(o) && p.viewing.due - o.published < SHORT_LEAD;

export function pauseFor(p: State, o: Offer): void {
  const v = p.viewing;
  if (!v.mayPause || !hurried(p, o) || p.now >= v.due) return;
  const rung = Math.min(affordable(p), o.sizes.length - 1);
  const needs = p.now + timeFor(Math.max(1, speed(p, rung)), o.sizes[rung]) + MARGIN;
  if (needs <= v.due) return;
  v.resumes = Math.min(needs + SPARE_LEAD, o.published + SEGMENT_TIME, v.due + SHORT_STALL);
  p.reporter.waited += v.resumes - v.due;
  [v.due, v.mayPause] = [v.resumes, false];
}

export function hold(p: State, s: Segment, o: Offer): void {
  const v = p.viewing;
  p.held.push(s);
  v.mayPause = v.played === 0 || (hurried(p, o) && s.plays === v.due && v.due !== v.resumes);
}

export function handOver(p: State): void {
  if (p.held.length > 0 && p.reached(p.viewing.resumes)) p.out.segments.push(...p.held.splice(0));
}
