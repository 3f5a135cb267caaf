// A line chart of the last two minutes, drawn into an SVG element.

export const WINDOW_MS = 120_000;
// An overview takes up to 1.5 s while a node does not respond. A longer silence is a gap.
export const MAX_SAMPLE_AGE_MS = 2500;
const MARGIN = { left: 62, right: 8, top: 8, bottom: 18 };

function createShape(tag, attributes, text = "") {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, value);
  shape.textContent = text;
  return shape;
}

/** Returns a round upper limit for an axis that must include value. */
function roundAxisLimit(value) {
  const magnitude = 10 ** Math.floor(Math.log10(Math.max(value, 1)));
  return magnitude * [1, 2, 4, 6, 8, 10].find((factor) => factor * magnitude >= value);
}

/**
 * Draws one line per entry of series, which maps a CSS class to a field of the samples. Their times are
 * those of performance.now(). A line has a gap where samples are missing, or its field is null.
 */
export function drawChart(svg, samples, series) {
  const now = performance.now();
  const right = svg.clientWidth - MARGIN.right;
  const bottom = svg.clientHeight - MARGIN.bottom;
  const limit = roundAxisLimit(Math.max(0, ...samples.flatMap((sample) => Object.values(series).map((field) => sample[field]))));
  const getX = (ageMs) => right - (ageMs / WINDOW_MS) * (right - MARGIN.left);
  const getY = (value) => bottom - (value / limit) * (bottom - MARGIN.top);

  const shapes = [0, limit / 2, limit].flatMap((value) => [
    createShape("line", { x1: MARGIN.left, x2: right, y1: getY(value), y2: getY(value) }),
    createShape("text", { x: MARGIN.left - 6, y: getY(value) + 4, "text-anchor": "end" }, value.toLocaleString("en")),
  ]);
  for (let ageMs = 0; ageMs < WINDOW_MS; ageMs += WINDOW_MS / 4) {
    shapes.push(
      createShape("text", { x: getX(ageMs), y: bottom + 15, "text-anchor": "end" }, ageMs ? `−${ageMs / 1000} s` : "now"),
    );
  }
  for (const [className, field] of Object.entries(series)) {
    const segments = samples.map((sample, index) => {
      if (sample[field] === null) return "";
      const previous = samples[index - 1];
      const isConnected = previous && previous[field] !== null && sample.time - previous.time <= MAX_SAMPLE_AGE_MS;
      // "h0" shows an isolated sample as a dot.
      return `${isConnected ? "L" : "M"}${getX(now - sample.time)},${getY(sample[field])}h0`;
    });
    shapes.push(createShape("path", { class: className, d: segments.join("") }));
  }
  svg.replaceChildren(...shapes);
}
