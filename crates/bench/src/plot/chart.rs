//! Line charts in SVG.

pub(super) const GREY: &str = "#787878";

/// The area within a chart's axes, in pixels.
const WIDTH: f64 = 740.0;
const HEIGHT: f64 = 300.0;
/// From one chart's top edge to the next one's.
const PITCH: usize = 380;

/// A value beyond either end is drawn at that end.
#[derive(Clone, Copy)]
pub(super) struct Axis {
    name: &'static str,
    low: f64,
    high: f64,
    is_logarithmic: bool,
}

impl Axis {
    pub fn linear(name: &'static str, high: f64) -> Self {
        Self { name, low: 0.0, high: high.max(1.0), is_logarithmic: false }
    }

    pub fn logarithmic(name: &'static str, low: f64, high: f64) -> Self {
        Self { name, low, high, is_logarithmic: true }
    }

    /// How far along the axis `value` lies, from 0 to 1.
    fn share(self, value: f64) -> f64 {
        let [low, value, high] = [self.low, value.clamp(self.low, self.high), self.high]
            .map(|it| if self.is_logarithmic { it.ln() } else { it });
        (value - low) / (high - low)
    }

    fn ticks(self) -> Vec<f64> {
        let powers = (0..).map(|exponent| 10_f64.powi(exponent));
        if self.is_logarithmic {
            return powers.take_while(|it| *it <= self.high).collect();
        }
        let mut steps = powers.flat_map(|power| [power, 2.0 * power, 5.0 * power]);
        let step = steps.find(|step| self.high / step <= 10.0).expect("the steps grow for ever");
        (0..).map(|index| f64::from(index) * step).take_while(|it| *it <= self.high).collect()
    }
}

pub(super) struct Chart {
    x: Axis,
    y: Axis,
    elements: Vec<String>,
    series_count: u32,
}

impl Chart {
    pub fn new(x: Axis, y: Axis) -> Self {
        let mut elements = Vec::new();
        for tick in x.ticks() {
            let at = x.share(tick) * WIDTH;
            elements.push(format!(r#"<path d="M{at:.1} 0V{HEIGHT}" stroke="gainsboro"/>"#));
            elements.push(text(at, HEIGHT + 18.0, "middle", &tick.to_string()));
        }
        for tick in y.ticks() {
            let at = (1.0 - y.share(tick)) * HEIGHT;
            elements.push(format!(r#"<path d="M0 {at:.1}H{WIDTH}" stroke="gainsboro"/>"#));
            elements.push(text(-6.0, at + 4.0, "end", &tick.to_string()));
        }
        let y_name = text(-HEIGHT / 2.0, -66.0, "middle", y.name);
        elements.extend([
            format!(r#"<path d="M0 0V{HEIGHT}H{WIDTH}" stroke="black"/>"#),
            format!(r#"<g transform="rotate(-90)">{y_name}</g>"#),
            text(WIDTH / 2.0, HEIGHT + 38.0, "middle", x.name),
        ]);
        Self { x, y, elements, series_count: 0 }
    }

    /// Adds a line through `points`, and its name to the legend above the chart.
    pub fn series(&mut self, name: &str, colour: &str, points: impl Iterator<Item = (f64, f64)>) {
        let legend = f64::from(self.series_count) * 110.0;
        self.series_count += 1;
        let (mut line, mut dots) = (String::new(), String::new());
        for (x, y) in points {
            let (x, y) = (self.x.share(x) * WIDTH, (1.0 - self.y.share(y)) * HEIGHT);
            line += &format!("{x:.1},{y:.1} ");
            dots += &format!(r#"<circle cx="{x:.1}" cy="{y:.1}" r="1"/>"#);
        }
        self.elements.extend([
            format!(r#"<g stroke="{colour}" stroke-width="2"><path d="M{legend} -14h18"/>"#),
            format!(r#"<polyline points="{line}"/>{dots}</g>"#),
            text(legend + 24.0, -10.0, "start", name),
        ]);
    }

    pub fn goal(&mut self, y: f64) {
        let at = (1.0 - self.y.share(y)) * HEIGHT;
        let style = format!(r#"stroke="{GREY}" stroke-dasharray="6 4""#);
        self.elements.push(format!(r#"<path d="M0 {at:.1}H{WIDTH}" {style}/>"#));
    }

    /// Adds an upright line. Its label goes in the given row, so that close marks can both be read.
    pub fn mark(&mut self, x: f64, label: &str, row: usize) {
        let at = self.x.share(x) * WIDTH;
        self.elements.push(format!(r#"<path d="M{at:.1} 0V{HEIGHT}" stroke="{GREY}"/>"#));
        self.elements.push(text(at + 4.0, 16.0 * (row + 1) as f64, "start", label));
    }
}

/// A whole file, with the charts one below another.
pub(super) fn page(title: &str, charts: &[Chart]) -> String {
    let (height, title) = (40 + charts.len() * PITCH, text(430.0, 26.0, "middle", title));
    let mut svg = format!(
        r#"<svg xmlns="http://www.w3.org/2000/svg" width="860" height="{height}" fill="none" font-family="sans-serif" font-size="13">
<rect width="100%" height="100%" fill="white"/>
<g font-size="20">{title}</g>
"#
    );
    for (index, chart) in charts.iter().enumerate() {
        let (top, elements) = (66 + index * PITCH, chart.elements.join("\n"));
        svg += &format!("<g transform=\"translate(90 {top})\">\n{elements}\n</g>\n");
    }
    svg + "</svg>\n"
}

fn text(x: f64, y: f64, anchor: &str, words: &str) -> String {
    let words = words.replace('&', "&amp;").replace('<', "&lt;").replace('>', "&gt;");
    format!(r#"<text x="{x:.1}" y="{y:.1}" text-anchor="{anchor}" fill="black">{words}</text>"#)
}

#[test]
fn ticks_are_round_numbers_within_the_axis() {
    assert_eq!(Axis::linear("", 0.0).ticks(), [0.0, 1.0]);
    assert_eq!(Axis::linear("", 21_000.0).ticks(), [0.0, 5000.0, 10_000.0, 15_000.0, 20_000.0]);
    assert_eq!(Axis::logarithmic("", 0.3, 100.0).ticks(), [1.0, 10.0, 100.0]);
}

#[test]
fn points_stay_within_the_chart_and_labels_are_escaped() {
    let mut chart = Chart::new(Axis::linear("x", 2.0), Axis::logarithmic("y", 1.0, 100.0));
    chart.series("a < b & c", GREY, [(0.0, 0.0), (1.0, 10.0), (2.0, f64::INFINITY)].into_iter());
    let svg = page("", &[chart]);
    assert!(svg.contains(r#"points="0.0,300.0 370.0,150.0 740.0,0.0 ""#), "{svg}");
    assert!(svg.contains("a &lt; b &amp; c"), "{svg}");
}
