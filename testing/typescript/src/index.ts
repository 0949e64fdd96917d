import './features';
import './probes';
import './stored';
