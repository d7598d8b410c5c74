//! The faults of a run. A [`schedule`] is drawn from the seed before the run, so one seed affects
//! the same peers at the same times, however long a join takes. The [`injector`] carries it out.

pub mod churn;
pub mod injector;
pub mod schedule;
pub mod transient;
