//! Chooses the builder of each [`Shape`].

use std::collections::{HashMap, HashSet};

use super::economies::{NARROW_RIVERS, RIVERS, TRADE_LOG_MEAN};
use super::graph::{Edge, Graph, RING_LENGTH, draw_pair, orient_by_tier, reverse_randomly};
use super::{GenerateOptions, Random, Shape};

const BACKWARD_EDGE_COUNT: usize = 20;

/// Returns the edges of a debt graph, at most one for any two firms, and the debts that its shape determines.
pub(super) fn generate_edges(options: &GenerateOptions, random: &mut Random) -> (Vec<Edge>, HashMap<Edge, f64>) {
    let &GenerateOptions { shape, firm_count, max_hub_degree, .. } = options;
    let edge_count = (firm_count as f64 * options.trustlines_per_firm) as usize;
    let mut graph =
        Graph { firm_count, edge_count, random, edges: Vec::new(), pairs: HashSet::new(), debts: HashMap::new() };
    match shape {
        Shape::Uniform => graph.add_remaining_edges(|random| draw_pair(random, 0..firm_count)),
        Shape::Hubs => graph.add_hubs(max_hub_degree, |random, pair| Some(reverse_randomly(random, pair, 0.5))),
        Shape::Tiers => graph.add_hubs(max_hub_degree, orient_by_tier),
        Shape::Regions => graph.add_regions(),
        Shape::Bridges => graph.add_bridged_clusters(),
        Shape::LongLoops => graph.add_layered_ring(0),
        Shape::Deep => graph.add_layers(0),
        Shape::DeepBackward => graph.add_layers(BACKWARD_EDGE_COUNT.min(firm_count / 10)),
        Shape::ProbeStorm => graph.add_layered_ring(max_hub_degree),
        Shape::HubContention => graph.add_single_hub(max_hub_degree),
        Shape::Ring => graph.add_rings(RING_LENGTH),
        Shape::Spatial => graph.add_vortices(options),
        Shape::BareRings => graph.add_rings(options.ring_hop_count.min(firm_count)),
        Shape::Rivers => graph.add_rivers(&RIVERS),
        Shape::NarrowRivers => graph.add_rivers(&NARROW_RIVERS),
        Shape::Treasuries => graph.add_treasuries(),
        Shape::Hierarchy => graph.add_hierarchy(),
        Shape::Sectors => graph.add_sectors(),
        Shape::Chains => graph.add_chains(),
        Shape::NestedMarkets => graph.add_market(0..firm_count, TRADE_LOG_MEAN),
    }
    (graph.edges, graph.debts)
}
