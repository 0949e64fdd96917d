import './features';
import './probes';
import './slips';
import './stored';
