//! Which services make up each role. Processes and simulations both start nodes here.

use std::sync::Arc;

use interlane_api::Role;
use interlane_network::Network;
use interlane_primitives::Genesis;

use crate::{AllocationLoader, NodeError, Settings};

/// What a node's services are started from.
#[derive(Clone)]
pub struct NodeSetup {
    pub role: Role,
    /// Carries the node's key and runtime. The caller makes it listen.
    pub network: Network,
    pub genesis: Arc<Genesis>,
    pub allocations: AllocationLoader,
    pub settings: Settings,
}

/// The running services of one node.
#[derive(Default)]
pub struct Services {
    pub validator: Option<interlane_base::Handle>,
}

impl Services {
    /// Starts the services of `setup.role`.
    pub async fn start(setup: &NodeSetup) -> Result<Self, NodeError> {
        let NodeSetup { role, network, genesis, settings, .. } = setup.clone();
        let mut services = Self::default();
        if role == Role::Base {
            let validator = interlane_base::start(&network, genesis.clone(), settings.base).await;
            services.validator = Some(validator.map_err(NodeError::for_component("the validator"))?);
        }
        Ok(services)
    }

    /// Succeeds if every service has caught up and does its job. The error says what one of them is waiting for.
    pub fn get_readiness(&self) -> Result<(), String> {
        [self.validator.as_ref().map(|handle| handle.get_readiness())].into_iter().flatten().collect()
    }
}
