//! Orders for faults. Each lists the nodes that took over 1.8 s to answer, and on a busy host any may.

use serde_json::{Value, json};

use crate::rig::{Answer, Rig, eventually};

fn if_all_answered(answer: Answer) -> Option<Value> {
    (answer.status != 503).then(|| answer.ok()).filter(|body| body["unreachable"] == json!([]))
}

impl Rig {
    /// Returns once each node that it names has the fault. No other fault may be in force.
    pub fn inject(&self, order: Value) {
        eventually("every node has the fault", || {
            if_all_answered(self.post("/v1/faults", order.clone())).or_else(|| {
                self.clear_faults();
                None
            })
        });
    }

    pub fn clear_faults(&self) {
        let clear = || if_all_answered(self.request("DELETE", "/v1/faults").send(""));
        eventually("every node has cleared its faults", clear);
    }

    pub fn faults_fired(&self) -> u64 {
        let all =
            eventually("every node lists its faults", || if_all_answered(self.get("/v1/faults")));
        all["faults"].as_array().unwrap().iter().map(|it| it["fired"].as_u64().unwrap()).sum()
    }
}
