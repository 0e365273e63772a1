// The vocabulary of internal/plan. Times are in milliseconds, and rates in kbit/s.

/** The time between two plans. */
export const SLOT = 500;
