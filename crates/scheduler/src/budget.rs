//! A token bucket, which keeps a remedy from becoming a storm of its own.

use twinrun_proto::Moment;

pub struct Budget {
    tokens: f64,
    burst: f64,
    per_second: f64,
    updated: Moment,
}

impl Budget {
    pub fn new(burst: f64, per_second: f64) -> Self {
        Self { tokens: burst, burst, per_second, updated: Moment::default() }
    }

    pub fn earn(&mut self, tokens: f64) {
        self.tokens = self.burst.min(self.tokens + tokens);
    }

    /// Takes a token if there is one.
    pub fn spend(&mut self, now: Moment) -> bool {
        self.refill(now);
        let affordable = self.tokens >= 1.0;
        if affordable {
            self.tokens -= 1.0;
        }
        affordable
    }

    pub fn is_full(&mut self, now: Moment) -> bool {
        self.refill(now);
        self.tokens >= self.burst
    }

    fn refill(&mut self, now: Moment) {
        self.earn((now - self.updated).as_secs_f64() * self.per_second);
        self.updated = now;
    }
}
