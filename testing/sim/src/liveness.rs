//! What a real keeper learns from its keepalives and its watch on its own process, without the
//! events that those would take.

use std::time::Duration;

use rand::Rng;
use twinrun_keeper::Input;
use twinrun_proto::Moment;

use crate::Cluster;
use crate::hosts::Chore;
use crate::world::{Host, Status, World};

const NOTICED_AFTER: std::ops::Range<Duration> =
    Duration::from_millis(80)..Duration::from_millis(100);
const DIAL_EVERY: Duration = Duration::from_secs(1);

impl Cluster {
    /// Until the network heals, nobody can dial this keeper. The links that it dials itself work.
    pub fn wall_in(&mut self, keeper: Host) {
        let clients: Vec<_> = self.clients.iter().map(|client| client.host).collect();
        self.block(&clients, &[keeper]);
        self.block(&[keeper], &clients);
        self.world.network.walled_in = Some(keeper);
        for peer in self.keepers().into_iter().filter(|it| *it != keeper) {
            self.world.remind(DIAL_EVERY, peer.port(0), Chore::Dial(keeper));
        }
    }

    /// A keeper's lanes do nothing else for so long, while its links stay alive.
    pub fn keep_busy(&mut self, keeper: Host, span: Duration) {
        let process = self.world.process_mut(keeper);
        (process.status, process.paused_at) = (Status::Paused, Moment::NEVER);
        self.run_for(span);
        self.resume(keeper);
    }

    /// From now on, nothing from these hosts may reach those.
    pub(crate) fn expect_silence(&mut self, from: &[Host], to: &[Host]) {
        let keepers = self.keepers();
        for &speaker in from.iter().filter(|host| keepers.contains(host)) {
            for listener in to.iter().filter(|host| keepers.contains(host) && **host != speaker) {
                let after = self.world.dice.random_range(NOTICED_AFTER);
                self.world.remind(after, listener.port(0), Chore::Listen(speaker));
            }
        }
    }

    /// A keeper has woken from a pause.
    pub(crate) fn note_stall(&mut self, host: Host) {
        if self.keepers().contains(&host) {
            let span = self.world.now - self.world.process(host).paused_at;
            self.world.remind(Duration::ZERO, host.port(0), Chore::Stalled(span));
        }
    }
}

impl World {
    /// What a keeper is told of a dial. It goes on dialling for as long as that fails.
    pub(crate) fn dial(&mut self, from: Host, to: Host) -> Input {
        let has_connected = self.network.walled_in != Some(to);
        if !has_connected {
            self.remind(DIAL_EVERY, from.port(0), Chore::Dial(to));
        }
        Input::Dialled { keeper: self.process(to).id, has_connected }
    }

    /// What a keeper is told if a silence that it was to expect has lasted.
    pub(crate) fn listen(&self, speaker: Host, listener: Host) -> Option<Input> {
        let process = self.process(speaker);
        let is_silent = match process.status {
            Status::Paused => self.now - process.paused_at >= NOTICED_AFTER.start,
            Status::PoweredOff => true,
            _ => self.network.blocked.contains(&(speaker, listener)),
        };
        is_silent.then_some(Input::Silent(process.id))
    }
}
