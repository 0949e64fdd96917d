//! The names that clients have given themselves, by which any keeper can give them receipts.

use serde::{Deserialize, Serialize};
use twinrun_proto::Seal;

use crate::asker::Asker;
use crate::{ClientId, Map};

/// A client's call, as every keeper knows it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Caller {
    name: Seal,
    number: u64,
}

#[derive(Default)]
pub struct Callers {
    names: Map<ClientId, Seal>,
    /// The latest link of each.
    links: Map<Seal, ClientId>,
}

impl Callers {
    pub fn introduce(&mut self, client: ClientId, name: Seal) {
        self.forget(client);
        self.names.insert(client, name);
        self.links.insert(name, client);
    }

    pub fn forget(&mut self, client: ClientId) {
        if let Some(name) = self.names.remove(&client)
            && self.links.get(&name) == Some(&client)
        {
            self.links.remove(&name);
        }
    }

    pub fn name(&self, asker: Asker) -> Option<Caller> {
        let (client, number) = asker.call()?;
        Some(Caller { name: *self.names.get(&client)?, number })
    }

    /// `None` if that client has no link to this keeper.
    pub fn find(&self, caller: Caller) -> Option<(ClientId, u64)> {
        Some((*self.links.get(&caller.name)?, caller.number))
    }
}
